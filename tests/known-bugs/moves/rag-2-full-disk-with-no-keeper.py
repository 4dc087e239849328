"""Agent and keeper are killed, another program fills the disk, and a batch task with no retries fails on that, for good. Control: nothing is killed."""

import os
import signal
import subprocess
import time

from lib import CONTROL, main, until


def case(c):
    disk = c.disk("tasks", 200)
    c.up()
    script = f"until [ -e {c.root}/go ]; do sleep 0.1; done; echo result > out"
    c.apply(dict(name="once", command=["/bin/sh", "-c", script], tasks=1, retries=0, cpu=0.1, memory="64MiB"))

    def state():
        return c.get("/v1/jobs/once")["tasks"][0]["state"]

    until(lambda: state() == "running", 20, "the task")
    if not CONTROL:
        [keeper] = c.keepers()
        c.signal("h1", signal.SIGSTOP)
        os.kill(keeper, signal.SIGKILL)
        c.stop("h1", how=signal.SIGKILL)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/others", "bs=4k"], capture_output=True, check=False)
    time.sleep(1.5)
    (c.root / "go").touch()
    time.sleep(2)
    if not CONTROL:
        c.start("h1")
    until(lambda: state() != "running", 20, "its end")
    if state() == "failed":
        return "the task failed for good on a disk that another program had filled"


main(case)
