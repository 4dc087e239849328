"""Runs jobs side by side, each on CPUs and in a sandbox of its own."""

import contextlib
import itertools
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, deque
from collections.abc import Generator
from dataclasses import dataclass, field
from pathlib import Path

import cgroups

# A job that is asked to stop gets this long to take its cluster down.
CLEAN_UP_SECONDS = 60
LOG_TAIL_LINES = 40
SMALL_MACHINE_CPUS = 8
SANDBOX = [sys.executable, "-IBS", str(Path(__file__).with_name("sandbox.py"))]
NUMBERS = itertools.count()


@dataclass
class Job:
    phase: str
    lane: str
    name: str
    command: list[str]
    folder: Path
    cpus: int
    timeout: float
    env: dict[str, str] = field(default_factory=dict)
    # What it shares with the machine: "disk", "processes", "real-time", or "everything" if it runs outside a sandbox.
    shares: list[str] = field(default_factory=list)
    # About how long it takes, if that is long enough to matter to the order.
    seconds: float = 0
    # It mostly waits, so on a small machine it may share its CPUs with one other such job.
    is_light: bool = False
    # To pass, it must exit with this code and print a line that matches this expression.
    code: int = 0
    proof: str = ""
    # It is to have the computing power of so many reference CPUs, so a slower machine gives it more.
    power: int | None = None


@dataclass
class Outcome:
    job: Job
    log: Path
    cpus: list[int]
    seconds: float
    timeout: float
    failure: str | None


class Sandbox:
    """A job's own namespaces, folders, disk and parent cgroups."""

    def __init__(self, shares: list[str], number: int) -> None:
        self.cgroups = cgroups.Parent(number, "real-time" in shares)
        self.folder = tempfile.mkdtemp(prefix="test-", dir="/var/tmp")
        processes = [] if "processes" in shares else ["--pid", "--fork", "--mount-proc"]
        disk = "machine" if "disk" in shares else "own"
        self.entrance = [*self.cgroups.entrance(), "unshare", "--net", "--mount", "--ipc", *processes, *SANDBOX, disk, self.folder]

    def remove(self) -> None:
        self.cgroups.remove()
        shutil.rmtree(self.folder)


class Running:
    def __init__(self, job: Job, cpus: list[int], logs: Path) -> None:
        number = next(NUMBERS)
        name = re.sub(r"\W+", "-", job.name)[:150]
        self.job, self.cpus, self.log = job, cpus, logs / f"{number}-{name}.log"
        # A job that gets fewer CPUs than it asked for gets that much more time.
        self.timeout = job.timeout * job.cpus / len(cpus)
        self.began = time.monotonic()
        self.stopped_at: float | None = None
        self.sandbox = None if "everything" in job.shares else Sandbox(job.shares, number)
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), *(self.sandbox.entrance if self.sandbox else []), *job.command]
        with self.log.open("ab") as output:
            self.process = subprocess.Popen(
                command, cwd=job.folder, env=os.environ | job.env, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
            )

    def poll(self) -> Outcome | None:
        now = time.monotonic()
        if self.process.poll() is not None:
            if self.sandbox:
                self.sandbox.remove()
            return Outcome(self.job, self.log, self.cpus, now - self.began, self.timeout, self.failure())
        if self.stopped_at is None and now - self.began > self.timeout:
            self.record_processes()
            self.stop()
        elif self.stopped_at is not None and now - self.stopped_at > CLEAN_UP_SECONDS:
            self.kill()
        return None

    def stop(self) -> None:
        self.stopped_at = time.monotonic()
        os.killpg(self.process.pid, signal.SIGTERM)

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        if self.sandbox:
            self.sandbox.cgroups.kill()

    def abandon(self) -> None:
        self.kill()
        self.process.wait()
        if self.sandbox:
            self.sandbox.remove()

    def failure(self) -> str | None:
        if self.stopped_at is not None:
            return f"timed out after {self.timeout:.0f} s"
        if self.process.returncode != self.job.code:
            return f"exited with {self.process.returncode}, not {self.job.code}"
        if not re.search(self.job.proof, self.log.read_text(errors="replace"), re.MULTILINE):
            return f"printed nothing that matches {self.job.proof!r}"
        return None

    def record_processes(self) -> None:
        """A test that panics prints its nodes' logs. This does so for a test that hangs, before they are deleted."""
        with self.log.open("a") as output:
            for pid in sorted(self.sandbox.cgroups.processes() if self.sandbox else []):
                process = Path(f"/proc/{pid}")
                with contextlib.suppress(OSError):
                    print("---", process.name, (process / "cmdline").read_text(errors="replace").replace("\0", " "), file=output)
                    errors = process / "fd/2"
                    if errors.is_file() and not errors.samefile(self.log):
                        print(*errors.read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:], sep="\n", file=output)


def find_cpus(job: Job, allowed: list[int], running: list[Running]) -> list[int] | None:
    users = Counter(cpu for one in running for cpu in one.cpus)
    free = [cpu for cpu in allowed if not users[cpu]]
    if len(free) >= min(job.cpus, len(allowed)):
        return free[: job.cpus]
    if job.is_light and len(allowed) <= SMALL_MACHINE_CPUS:
        return next((one.cpus for one in running if one.job.is_light and users[one.cpus[0]] == 1), None)
    return None


def run(jobs: list[Job], logs: Path, at_once: int | None) -> Generator[Outcome, None, None]:
    """Gives each job's outcome as it ends. The widest and longest jobs start first, so that the others fill the gaps at the end."""
    allowed = sorted(os.sched_getaffinity(0))
    waiting = deque(sorted(jobs, key=lambda job: (-job.cpus, -job.seconds, -job.timeout)))
    running: list[Running] = []
    try:
        while waiting or running:
            while waiting and len(running) != at_once and (cpus := find_cpus(waiting[0], allowed, running)):
                running.append(Running(waiting.popleft(), cpus, logs))
            time.sleep(0.005)
            for one in list(running):
                if outcome := one.poll():
                    running.remove(one)
                    yield outcome
    finally:
        for one in running:
            one.abandon()
