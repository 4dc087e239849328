"""Tells how much slower this machine's CPUs are than those on which the tests' CPUs were chosen."""

import os
import subprocess
import tempfile
from pathlib import Path

# The yardstick's CPU time on an idle AMD EPYC VM, where the recovery run keeps 5 to 6 CPUs busy.
REFERENCE_SECONDS = 1.1
TRIALS = 5
# A smaller difference in speed may be noise.
TOLERANCE = 1.25
SLOWEST = 2.0
# Two measurements of one machine differ by up to this.
NOISE = 1.1


def slowness(cpus: int) -> float:
    """Runs the yardstick on so many CPUs at once. Only the least CPU time counts, so a stall or a neighbour earns nothing."""
    with tempfile.TemporaryDirectory() as folder:
        program = f"{folder}/yardstick"
        subprocess.run(["rustc", "-O", "--edition=2024", "-o", program, Path(__file__).with_name("yardstick.rs")], check=True)
        seconds = []
        for _ in range(TRIALS):
            chosen = sorted(os.sched_getaffinity(0))[:cpus]
            for pid in [os.posix_spawnp("taskset", ["taskset", "--cpu-list", str(cpu), program], os.environ) for cpu in chosen]:
                _, status, usage = os.wait4(pid, 0)
                if status:
                    raise RuntimeError("the yardstick failed")
                seconds.append(usage.ru_utime + usage.ru_stime)
    return min(seconds) / REFERENCE_SECONDS


def equivalent(cpus: int) -> int:
    """How many of this machine's CPUs do at most the work of so many reference ones. It is never fewer."""
    slower = min(slowness(cpus), SLOWEST)
    return cpus if slower < TOLERANCE else max(cpus, min(int(cpus * slower), len(os.sched_getaffinity(0))))


def was_too_many(given: int, cpus: int) -> bool:
    """Whether the machine is now clearly faster than it seemed when `given` CPUs were taken for `cpus` reference ones."""
    return given > cpus and given > cpus * slowness(cpus) * NOISE
