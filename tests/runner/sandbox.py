"""Runs a command with folders and a disk of its own. `pool.py` starts this as the first process of new namespaces.

Usage: sandbox.py DISK KEPT COMMAND...

DISK is `own` or `machine`. KEPT is an empty folder that the runner deletes afterwards.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

# Only what a test writes takes memory.
DISK_BYTES = 64 << 30
FOLDERS = {"tmp": 0o1777, "run": 0o755, "run/lock": 0o1777, "var": 0o755, "var/tmp": 0o1777}
SKELETON = ["var/cache", "var/lib/nginx", "var/log/nginx"]


def mount(*words: str | Path) -> None:
    subprocess.run(["mount", "--no-mtab", "--no-canonicalize", *words], check=True, close_fds=False)


def make_disk(root: Path) -> None:
    """Mounts an ext4 disk that lives in memory, so that no other test's writes or syncs can delay it."""
    mount("-t", "tmpfs", "disk", root)
    with (root / "image").open("wb") as image:
        image.truncate(DISK_BYTES)
    lazily = "lazy_itable_init=1,lazy_journal_init=1"
    subprocess.run(["mkfs.ext4", "-q", "-E", lazily, "-O", "sparse_super2,^resize_inode", root / "image"], check=True)
    mount("-t", "ext4", "-o", "loop,noinit_itable", root / "image", root)


def cover_shared_folders(root: Path) -> None:
    for name, mode in FOLDERS.items():
        (root / name).mkdir()
        (root / name).chmod(mode)
    for name in SKELETON:
        (root / name).mkdir(parents=True)
    (root / "var/run").symlink_to("/run")
    # The checkout and the build may lie in a folder that is about to be covered, as `root` does.
    wanted = [Path(__file__).resolve().parents[2], *map(Path, os.environ["TAILBOUND_TEST_FOLDERS"].split(":"))]
    opened = {path: os.open(path, os.O_PATH) for path in [root, *wanted]}
    for name in ["tmp", "run", "var"]:
        mount("--bind", f"/proc/{os.getpid()}/fd/{opened[root]}/{name}", f"/{name}")
    mount("-t", "tmpfs", "shm", "/dev/shm")
    for path in wanted:
        if not path.exists():
            path.mkdir(parents=True)
            mount("--bind", f"/proc/{os.getpid()}/fd/{opened[path]}", path)


def supervise(command: list[str]) -> int:
    """Reaps orphans until the command ends, as the first process of a PID namespace must."""
    # The command is in the same process group, and gets the signal too.
    signal.signal(signal.SIGTERM, lambda *_: None)
    child = os.posix_spawnp(command[0], command, os.environ, setsigdef=[signal.SIGPIPE, signal.SIGXFSZ])
    while (ended := os.wait())[0] != child:
        pass
    code = os.waitstatus_to_exitcode(ended[1])
    return code if code >= 0 else 128 - code


def main(disk: str, kept: str, *command: str) -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if disk == "own":
        make_disk(Path(kept))
    cover_shared_folders(Path(kept))
    os.environ.pop("TMPDIR", None)
    return supervise(list(command))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
