"""A host joins after the backup, gets a volume and goes down. The servers' folders and the relay's are then all lost, and with them
every note of that host, so `volume resume` goes ahead without it. Control: the relay keeps its folder."""

import shutil

from lib import CONTROL, main, say, until


def case(c):
    c.up()
    c.cli("snapshot", "save", c.root / "backup")
    c.hosts.append("h2")
    c.join_token("h2")
    c.start("h2")
    c.settle()
    c.apply(c.store(require=dict(host="h2")), "--wait")
    c.cli("stop", "db", "--wait")
    c.stop("h2", "r1", "s1")
    shutil.rmtree(c.data("s1"))
    c.restore(c.root / "backup")
    if not CONTROL:
        shutil.rmtree(c.data("r1"))
        c.join_token("r1")
    c.start("r1")
    c.settle(["h1"])
    if until(lambda: c.cli("volume", "resume", check=False).returncode == 0, 10, step=1):
        return "volumes were resumed while h2, which has one, is down"
    say(c.cli("volume", "resume", check=False).text)


main(case)
