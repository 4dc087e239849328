"""YO-4: a restore that fails on a full disk has replaced the data, and does not say so.

The disk gets room one page at a time, from a fresh copy of the folder, and the last failure is kept. The operator
then frees the disk, and starts the server as it was. `--control` keeps the first failure instead.
"""

import os
import shutil
import subprocess

from lib import CONTROL, CannotJudge, ask, main, say, until


def case(c):
    disk = c.disk("disk", 150)
    c.dirs["s1"] = disk / "data"
    c.up()
    c.cli("snapshot", "save", "backup")
    later = {key: value for key, value in c.store("later").items() if key != "volumes"}
    c.apply(later, "--wait")
    port = c.port("later")
    c.stop("s1")
    subprocess.run(["cp", "-a", c.data("s1"), c.root / "original"], check=True)

    def restore(pages):
        (disk / "filler").unlink(missing_ok=True)
        shutil.rmtree(c.data("s1"))
        subprocess.run(["cp", "-a", c.root / "original", c.data("s1")], check=True)
        subprocess.run(["fallocate", "-l", str((os.statvfs(disk).f_bavail - pages) * 4096), disk / "filler"], check=True)
        return c.run("snapshot", "restore", "backup", *c.flags("s1"))

    enough = next(pages for pages in range(500) if restore(pages).returncode == 0)
    failed = restore(0 if CONTROL else enough - 1)
    say("the restore exited with", failed.returncode, "and said:", failed.text)
    if failed.returncode == 0:
        raise CannotJudge("it did not fail")
    (disk / "filler").unlink()
    c.start("s1")
    until(lambda: c.get("/v1/cluster") or c.running["s1"].poll() is not None, 20, "the server")
    if c.api("GET", "/v1/jobs/later")[0] == 404 and "restored" not in failed.text:
        return f"the server runs on the backup: the later job is gone, and its task was stopped: {until(lambda: not ask(port, 'pid'), 20)}"


main(case, 120)
