"""A stopped replica's files are made smaller in place (an offline compaction or repair), and it is then moved by the manual, with a whole copy.
Control: no compaction."""

import subprocess

from lib import CONTROL, ask, main, two_hosts, until


def case(c):
    job, path, a, b = two_hosts(c)
    ask(c.port("db"), "put one")
    c.cli("stop", "db", "--wait")
    if not CONTROL:
        (path / "data/keys").write_text("one\n")
    subprocess.run(["cp", "-a", path, c.vols / b], check=True)
    c.cli("volume", "move", "db", "--replica", 0, "--to", b)
    c.apply(job)
    if not until(lambda: c.ports("db"), 20):
        return c.cli("status", "db", check=False).text


main(case)
