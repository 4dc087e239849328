"""An image that `podman import --change` gave `WORKDIR /` starts in /task. Control: `WORKDIR /app`."""

import shutil
import subprocess

from lib import CONTROL, main, until


def case(c):
    folder, image = "/app" if CONTROL else "/", f"localhost/known-bugs-clt-1:{c.root.name}"
    (files := c.root / "image" / "app").mkdir(parents=True)
    shutil.copy("/bin/busybox", files)
    subprocess.run(["tar", "-cf", archive := c.root / "image.tar", "-C", files.parent, "."], check=True)
    command = 'CMD ["/app/busybox", "pwd"]'
    subprocess.run(["podman", "import", "-q", "--change", f"WORKDIR {folder}", "--change", command, archive, image], check=True)
    try:
        c.up()
        c.apply(dict(name="app", tasks=1, cpu=0.1, image=image), "--wait")
        started_in = until(lambda: c.cli("logs", "app", check=False).stdout.split(), 30, "the task's output")[-1]
    finally:
        subprocess.run(["podman", "rmi", "--force", image], check=False)
    if started_in != folder:
        return f"it started in {started_in}"


main(case)
