"""Tells how much slower this machine's CPUs are than those on which the tests' CPUs were chosen.

It times fixed work that runs none of the product, half in the kernel, as a cluster's is.
"""

import os
import subprocess
import sys
import time

WORK = "import os\nfor _ in range(200_000): os.stat('/proc/self/stat'), sum(range(100))"
# Eight copies of the work take this long on an idle AMD EPYC VM, where the recovery run keeps 5 to 6 CPUs busy.
REFERENCE_SECONDS = 1.15
# The fastest counts, so that a passing stall earns no CPUs.
TRIALS = 5


def trial(cpus: list[int]) -> float:
    began = time.monotonic()
    for process in [subprocess.Popen(["taskset", "--cpu-list", str(cpu), sys.executable, "-IBS", "-c", WORK]) for cpu in cpus]:
        process.wait()
    return time.monotonic() - began


def equivalent(cpus: int) -> int:
    """How many of this machine's CPUs do at most the work of so many reference ones. It is never fewer."""
    allowed = sorted(os.sched_getaffinity(0))
    slowness = min(trial(allowed[:cpus]) for _ in range(TRIALS)) / REFERENCE_SECONDS
    return max(cpus, min(int(cpus * slowness), len(allowed)))
