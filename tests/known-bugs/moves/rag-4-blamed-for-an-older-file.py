"""A job keeps a preallocated file from its last run, and task 0 writes two bytes into it. Another program fills the disk, and the tasks fail
on that. Some are blamed, and fail for good. Control: no task writes into the file."""

import contextlib
import subprocess
import time

from lib import CONTROL, main, until


def case(c):
    (disk := c.root / "tasks").mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image := c.root / "disk.img", "512M"], check=True)
    c.mount("-o", "loop", image, disk)
    (shared := disk / "shared").mkdir()
    shared.chmod(0o1777)
    c.up()

    def run(script, tasks):
        c.apply(dict(name="work", command=["/bin/sh", "-c", script], tasks=tasks, retries=0, cpu=0.1, memory="64MiB"))

    def tasks(state):
        return [task["index"] for task in c.get("/v1/jobs/work")["tasks"] if task["state"] == state]

    def wait_for_the_end():
        until(lambda: c.get("/v1/jobs/work")["state"] in ("succeeded", "failed"), 40, "the job's end")

    run(f"fallocate -l 100M {shared}/file; sleep 3", 1)
    wait_for_the_end()
    touch = "" if CONTROL else f"[ $TAILBOUND_TASK_INDEX = 0 ] && echo x | dd of={shared}/file conv=notrunc; "
    run(f"{touch}until [ -e {c.root}/go ]; do sleep .1; done; echo result > out", 4)
    until(lambda: len(tasks("running")) == 4, 20, "the tasks")
    time.sleep(1)
    subprocess.run(["fallocate", "-l", "1G", disk / "filler"], capture_output=True, check=False)
    for _ in range(2):
        with contextlib.suppress(OSError), open(disk / "filler", "ab", 0) as filler:
            while True:
                filler.write(b"x" * 4096)
        subprocess.run(["sync", "-f", disk], check=True)
    time.sleep(1.5)
    (c.root / "go").touch()
    until(lambda: not tasks("running"), 20, "the tasks to end")
    (disk / "filler").unlink()
    wait_for_the_end()
    if failed := tasks("failed"):
        return f"tasks {sorted(failed)} failed for good, though the file had not grown"


main(case)
