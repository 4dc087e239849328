"""Agent and keeper are killed, and a batch task exits with 0 while the task folder's disk is full. It runs again. Control: the disk has room."""

import os
import signal
import subprocess
import time

from lib import CONTROL, main, until


def finish_unseen(c, disk):
    c.up()
    (out := c.root / "out").mkdir()
    out.chmod(0o1777)
    script = f"echo x >> {out}/runs; until [ -e {out}/go ]; do sleep 0.1; done; touch {out}/ended"
    c.apply(dict(name="once", command=["/bin/sh", "-c", script], tasks=1, cpu=0.1, memory="64MiB"))
    until((out / "runs").exists, 20, "the task")
    time.sleep(1)
    [keeper] = c.keepers()
    c.signal("h1", signal.SIGSTOP)
    os.kill(keeper, signal.SIGKILL)
    c.stop("h1", how=signal.SIGKILL)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/others", "bs=4k", *["count=1"] * CONTROL], capture_output=True, check=False)
    (out / "go").touch()
    until((out / "ended").exists, 20, "its end")
    time.sleep(1)
    (disk / "others").unlink()
    c.start("h1")
    c.cli("wait", "once", "--timeout", "40s")
    if len((out / "runs").read_text().split()) > 1:
        return "a task that had succeeded ran again"


def case(c):
    (disk := c.root / "tasks").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,mode=755", "tmpfs", disk], check=True)
    try:
        return finish_unseen(c, disk)
    finally:
        c.stop("h1", how=signal.SIGKILL)
        c.teardown("h1")
        subprocess.run(["umount", "--lazy", disk], check=True)


main(case)
