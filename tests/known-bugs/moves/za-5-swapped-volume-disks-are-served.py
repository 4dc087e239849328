"""ZA-5: two volumes' disks come back in each other's place, and both replicas start.

Each replica's `data` is an ext4 disk of its own. One loop made both file systems, so in the same second.
The host crashes and the disks are swapped. `--control` makes the file systems a second apart; `--no-swap` swaps nothing.
"""

import pathlib
import subprocess
import sys
import time

from lib import CONTROL, ask, main, say, until


def sh(*w):
    return subprocess.run(list(map(str, w)), check=True, capture_output=True, text=True).stdout.strip()


def replicas(c):
    return {i: p for p in c.ports("db") if (i := ask(p, "env TAILBOUND_TASK_INDEX"))}


def case(c):
    c.own_volume_dir()
    c.extra["h1"] = ["--drain-delay", "200ms"]
    c.up()
    job = c.store(replicas=2)
    c.apply(job, "--wait")
    c.cli("stop", "db", "--wait")
    paths = [pathlib.Path(it["path"]) / "data" for it in c.volumes("db")]
    disks = [c.root / f"disk{n}.img" for n in range(2)]
    time.sleep(1.02 - time.time() % 1)
    for disk in disks:
        sh("mkfs.ext4", "-q", disk, "8M")
        time.sleep(1.1 * CONTROL)
    for n, (path, disk) in enumerate(zip(paths, disks)):
        owner = path.stat()
        c.mount("-o", "loop", str(disk), str(path))
        (path / "lost+found").rmdir()
        sh("chown", f"{owner.st_uid}:{owner.st_gid}", path)
        path.chmod(owner.st_mode & 0o7777)
        c.cli("volume", "accept", "db", "--replica", n)
    say("births:", sh("stat", "-c", "%.9W", *paths).split())
    c.apply(job, "--wait")
    until(lambda: len(replicas(c)) == 2, 20, "both replicas")
    for i, p in replicas(c).items():
        assert ask(p, f"put key-of-{i}") == "ok"
    pids = {int(ask(p, "pid")) for p in replicas(c).values()}
    time.sleep(4)
    c.crash_host(*pids)
    for path in paths:
        until(lambda: subprocess.run(["umount", path], capture_output=True).returncode == 0, 10, "the unmount")
    for path, disk in zip(paths, disks if "--no-swap" in sys.argv else reversed(disks)):
        sh("mount", "-o", "loop", disk, path)
    c.start("h1")
    until(lambda: len(replicas(c)) == 2, 15)
    say(c.cli("status", "db").text)
    return "; ".join(f"replica {i} is ready with {k}" for i, p in replicas(c).items() if (k := ask(p, "all")) != f"key-of-{i}")


main(case, 110)
