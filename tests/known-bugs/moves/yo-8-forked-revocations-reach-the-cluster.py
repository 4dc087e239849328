"""YO-8: a forked server's list of revocations takes the place of the real cluster's.

s1 is rebooted on a disk from when it was alone, while all else is down. It says to revoke the relay, and the operator does.
The others return, and s1 moves its data to `raft/forked`. The real cluster, whose log never revoked r1, must use r1.
With `--token` the disk is from before the relay, and the fork only makes tokens. A token that the real cluster revoked
must stay revoked through a restore. `--control` starts s1 on its latest disk, or with `--token` makes no fork.
"""

import shutil
import subprocess
import sys
import time

from lib import CONTROL, main, say, until

TOKEN = "--token" in sys.argv


def case(c):
    def revoke_alone(*words):
        """With no relay to store it, the revocation is in force although the command fails."""
        done = c.cli(*words, via=["s1"], check=False)
        assert done.returncode == 0 or "in force" in done.text, done.text

    c.up(relays=0 if TOKEN else 1, hosts=0 if TOKEN else 1)
    token = c.cli("token", "create", "leaked", "--role", "admin").stdout.strip()
    c.stop("s1")
    subprocess.run(["cp", "-a", c.data("s1"), c.root / "copy"], check=True)
    c.start("s1")
    c.settle()
    for name in ("s2", "s3", "r1") if TOKEN else ("s2", "s3"):
        (c.servers if name[0] == "s" else c.relays).append(name)
        c.join_token(name)
        c.start(name)
        c.settle()
    c.cli("cluster", "expect", 3)
    time.sleep(3)
    c.cli("snapshot", "save", "backup")
    c.cli("token", "revoke", "leaked")
    others = [*c.relays, *c.hosts, "s2", "s3"]
    c.stop(*others, "s1")
    if not CONTROL:
        shutil.rmtree(c.data("s1"))
        shutil.move(c.root / "copy", c.data("s1"))
    c.empty_shm()
    c.start("s1")
    time.sleep(3)
    if not CONTROL and TOKEN:
        for i in range(150):
            c.cli("token", "create", f"t{i}", "--role", "reader", via=["s1"])
        revoke_alone("token", "revoke", "t0")
    elif not CONTROL:
        say(c.cli("hosts", check=False, via=["s1"]).text[-200:])
        revoke_alone("revoke", "relay", "r1")
    for name in reversed(others):
        c.start(name)
        time.sleep(2)
    c.healthy()
    assert CONTROL or (c.data("s1") / "raft/forked").exists()
    assert "relay/r1 was revoked" not in c.cli("events").text

    if TOKEN:
        time.sleep(10)
        assert c.api("GET", "/v1/tokens", token=token)[0] == 401
        c.stop(*c.servers)
        shutil.rmtree(c.data("s1"))
        c.restore("backup", "--keep-authority", "--servers", 1, rejoin=False)
        if until(lambda: c.api("GET", "/v1/tokens", token=token)[0] == 200, 15):
            return "the real cluster revoked an admin token with exit code 0, and after a restore it works"
    elif not until(lambda: "h1" in c.fresh(), 40):
        refusing = [name for name in c.servers if f"server {name} refused" in c.log("r1")]
        return f"no event revokes r1, yet {refusing} refuse it, and h1 is cut off; `doctor` exits with {c.cli('doctor', check=False).returncode}"


main(case, 150)
