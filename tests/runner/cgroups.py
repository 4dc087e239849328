"""Gives a job a parent cgroup in each hierarchy, beneath the runner's own."""

import contextlib
import functools
import os
import signal
import time
from pathlib import Path

TOP = Path("/sys/fs/cgroup")
# The v1 hierarchies in which Tailbound makes groups. The empty name is cgroup v2.
USED = {"", "blkio", "cpu", "cpuacct", "freezer", "memory", "pids"}
# Cgroup v2 allows no controllers beneath a cgroup that holds processes. An agent uses this name too.
LEAF = "tailbound-processes"
REMOVAL_SECONDS = 60


def delegate(own: Path) -> Path:
    """Lets the children of a v2 cgroup use its controllers."""
    own = own.parent if own.name == LEAF else own
    if (own / "cgroup.type").exists():
        (own / LEAF).mkdir(exist_ok=True)
        for pid in (own / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (own / LEAF / "cgroup.procs").write_text(pid)
    (own / "cgroup.subtree_control").write_text(" ".join(f"+{name}" for name in (own / "cgroup.controllers").read_text().split()))
    return own


@functools.cache
def homes() -> list[Path]:
    rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    if (TOP / "cgroup.controllers").exists():
        return [delegate(TOP / path.lstrip("/")) for _, names, path in rows if not names]
    found = [TOP / (names or "unified") / path.lstrip("/") for _, names, path in rows if USED & set(names.split(","))]
    return [home for home in found if home.exists()]


class Parent:
    def __init__(self, number: int, needs_real_time: bool) -> None:
        # A new group of cgroup v1 has no budget for real-time threads.
        usable = [home for home in homes() if not (needs_real_time and (home / "cpu.rt_runtime_us").exists())]
        self.folders = [home / f"tests-{os.getpid()}-{number}" for home in usable]
        for folder in self.folders:
            folder.mkdir()

    def entrance(self) -> list[str]:
        """Words to put before a command. Moving one thread takes no machine-wide lock, but only cgroup v1 offers that."""
        files = [folder / ("tasks" if (folder / "tasks").exists() else "cgroup.procs") for folder in self.folders]
        return ["sh", "-c", 'until [ "$1" = -- ]; do echo 0 >"$1" || exit; shift; done; shift; exec "$@"', "job", *map(str, files), "--"]

    def groups(self) -> list[Path]:
        """Children come before their parents."""
        return [Path(group) for folder in self.folders for group, _, _ in os.walk(folder, topdown=False)]

    def processes(self) -> set[int]:
        found: set[int] = set()
        for group in self.groups():
            with contextlib.suppress(OSError):
                found.update(map(int, (group / "cgroup.procs").read_text().split()))
        return found

    def kill(self) -> None:
        for pid in self.processes():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        # On cgroup v1, a frozen process dies only once it is thawed.
        for state in (group / "freezer.state" for group in self.groups()):
            with contextlib.suppress(OSError), state.open("r+") as file:
                file.write("THAWED")

    def remove(self) -> None:
        """Ends whatever the job has left running."""
        deadline = time.monotonic() + REMOVAL_SECONDS
        while groups := self.groups():
            try:
                for group in groups:
                    group.rmdir()
            except OSError:
                if time.monotonic() > deadline:
                    raise
                self.kill()
                time.sleep(0.01)
