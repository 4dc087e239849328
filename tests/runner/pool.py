"""Runs jobs side by side, each on CPUs and in a network namespace of its own."""

import contextlib
import os
import re
import signal
import subprocess
import time
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

# A job that is asked to stop gets this long to take its cluster down.
CLEAN_UP_SECONDS = 60
LOG_TAIL_LINES = 40
SMALL_MACHINE_CPUS = 8
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "job"]


@dataclass
class Job:
    lane: str
    name: str
    command: list[str]
    folder: Path
    cpus: int
    timeout: float
    env: dict[str, str] = field(default_factory=dict)
    needs_registries: bool = False
    # It mostly waits, so on a small machine it may share its CPUs with one other such job.
    is_light: bool = False
    # To pass, it must exit with this code and print a line that matches this expression.
    code: int = 0
    proof: str = ""


@dataclass
class Outcome:
    job: Job
    log: Path
    cpus: list[int]
    seconds: float
    failure: str | None


class Running:
    def __init__(self, job: Job, cpus: list[int], log: Path) -> None:
        self.job, self.cpus, self.log = job, cpus, log
        # A job that gets fewer CPUs than it asked for gets that much more time.
        self.timeout = job.timeout * job.cpus / len(cpus)
        self.began = time.monotonic()
        self.stopped_at: float | None = None
        network = [] if job.needs_registries else OWN_NETWORK
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), *network, *job.command]
        with log.open("ab") as output:
            self.process = subprocess.Popen(
                command, cwd=job.folder, env=os.environ | job.env, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
            )

    def poll(self) -> Outcome | None:
        now = time.monotonic()
        if self.process.poll() is not None:
            return Outcome(self.job, self.log, self.cpus, now - self.began, self.failure())
        if self.stopped_at is None and now - self.began > self.timeout:
            self.record_processes()
            self.stop()
        elif self.stopped_at is not None and now - self.stopped_at > CLEAN_UP_SECONDS:
            os.killpg(self.process.pid, signal.SIGKILL)
        return None

    def stop(self) -> None:
        self.stopped_at = time.monotonic()
        os.killpg(self.process.pid, signal.SIGTERM)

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
        if self.job.needs_registries:
            return
        with self.log.open("a") as output:
            for process in Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(OSError):
                    if os.readlink(process / "ns/net") != os.readlink(f"/proc/{self.process.pid}/ns/net"):
                        continue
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


def run(jobs: list[Job], logs: Path) -> Iterator[Outcome]:
    """Gives each job's outcome as it ends. The widest jobs start first, so that narrow ones fill the gaps at the end."""
    allowed = sorted(os.sched_getaffinity(0))
    waiting = deque(enumerate(sorted(jobs, key=lambda job: (-job.cpus, -job.timeout))))
    running: list[Running] = []
    try:
        while waiting or running:
            while waiting and (cpus := find_cpus(waiting[0][1], allowed, running)):
                number, job = waiting.popleft()
                name = re.sub(r"\W+", "-", job.name)[:150]
                running.append(Running(job, cpus, logs / f"{number}-{name}.log"))
            time.sleep(0.01)
            for one in list(running):
                if outcome := one.poll():
                    running.remove(one)
                    yield outcome
    finally:
        for one in running:
            one.stop()
