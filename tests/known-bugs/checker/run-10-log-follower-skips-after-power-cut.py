"""RUN-10: after a host's power cut, a client that follows a log by its cursor never gets the restarted task's first lines,
though they are in the log. `--control`: the disk is synced before the cut."""

import contextlib
import fcntl
import os
import signal
import struct

from common import job
from lib import CONTROL, main, need, say, sh, sleep, until


def case(c):
    image, disk = c.root / "disk.img", c.root / "disk"
    disk.mkdir()
    sh("truncate", "-s", "320M", image)
    sh("mkfs.ext4", "-q", image)
    sh("mount", "-o", "loop", image, disk)
    c.build(servers=1, hosts=1, tasks=disk / "tasks")
    (boot := c.root / "boot").write_text("one")
    c.put("db", **{"class": "reserved", "command": ["/bin/sh", "-c", f"b=$(cat {boot}); sleep 2; seq -f $b-%g 0 99; exec sleep 999"]})
    need(lambda: job(c, "db")["ready"], 20, "the task")
    sh("sync", "-f", disk)
    cursor, seen = "start", ""

    def follow():
        nonlocal cursor, seen
        if body := c.get("s1", f"/v1/jobs/db/logs?cursor={cursor}"):
            cursor = body["cursor"]
            seen += "".join(x["text"] or "" for x in body["logs"])
        return seen

    need(lambda: "one-99" in follow(), 20, "the first lines")
    if CONTROL:
        sh("sync", "-f", disk)
    assert os.path.ismount(disk)
    c.send("h1", signal.SIGSTOP)
    fd = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
    os.close(fd)  # EXT4_IOC_SHUTDOWN, flushing nothing
    c.kill("h1")
    for pid in c.members("h1"):
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)
    need(lambda: not sh("umount", disk, check=False).returncode, 10, "the unmount")
    sleep(0.5)
    sh("mount", "-o", "loop", image, disk)
    c.wipe("h1")
    boot.write_text("second")
    c.start("h1")
    whole = lambda: "".join(x["text"] or "" for x in c.read("s1", "/v1/jobs/db/logs?cursor=start")["logs"])
    need(lambda: "second-99" in whole(), 30, "the new lines")
    until(lambda: "second-99" in follow(), 5)
    missing = [i for i in range(100) if f"second-{i}\n" not in seen]
    say(f"the log has {whole().count('second-')} new lines, and the follower never got {len(missing)} of them")
    return bool(missing)


main(case)
