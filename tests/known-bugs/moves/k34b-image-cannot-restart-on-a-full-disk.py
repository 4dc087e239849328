"""Model-written. A replica with an image cannot restart while podman's disk is full. --control: the disk has room. Needs podman and busybox."""

import shutil
import subprocess

from lib import CONTROL, CannotJudge, main, os, signal, until


def case(c):
    # An empty store, which only this mount namespace sees.
    for folder in ("/var/lib/containers", "/run", "/dev/shm"):
        c.mount("-t", "tmpfs", "-o", "size=64m", "tmpfs", folder)
    if not subprocess.getoutput("podman info --format {{.Store.GraphRoot}} 2>/dev/null").startswith("/var/lib/containers/"):
        raise CannotJudge("the store is not our own")
    (files := c.root / "image").mkdir()
    shutil.copy("/bin/busybox", files)
    subprocess.run(["podman", "import", "-q", shutil.make_archive(files, "tar", files), "localhost/bb:1"], check=True)
    c.up()
    c.apply({"name": "db", "class": "reserved", "image": "localhost/bb:1", "command": ["/busybox", "sleep", "900"], "cpu": 0.1, "memory": "64MiB"}, "--wait")

    def pids():
        return {task["pid"] for task in c.get("/v1/jobs/db").get("tasks", [])} - {None}

    (first,) = until(pids, 30, "the container")
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", "of=/var/lib/containers/filler", "bs=1M", "count=64"], check=False)
    os.kill(first, signal.SIGKILL)
    if not until(lambda: pids() - {first}, 20):
        return f"it has not restarted: {c.get('/v1/jobs/db')['tasks'][0]['reason']}"


main(case)
