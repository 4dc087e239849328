"""A reserved task wants all of its 0.4 cores, on one CPU with a service that wants more than its own 0.4. The service gets the excess,
and the task less than it reserved. Control: the neighbour is reserved too."""

import time

from lib import CONTROL, CannotJudge, apply, cpu, run, running, start

RESERVED = 0.4


def case():
    start(cpus=1)
    hog = {"command": ["tailbound", "lab", "batch", "--kind", "cpu"], "cpu": RESERVED, "memory": "64MiB"}
    apply({"name": "busy", **hog, **({"class": "reserved"} if CONTROL else {"promise": "p99 under 100 ms at 10 rps"})}, False)
    apply({"name": "task", "class": "reserved", **hog})
    time.sleep(8)
    pids = [running(name)[0]["pid"] for name in ("task", "busy")]
    before, at = [cpu(pid) for pid in pids], time.time()
    time.sleep(15)
    task, busy = ((cpu(pid) - used) / (time.time() - at) for pid, used in zip(pids, before))
    if task + busy < 2 * RESERVED:
        raise CannotJudge("something else uses this CPU")
    return task < 0.96 * RESERVED, f"of {RESERVED} cores each, the reserved task got {task:.3f} and its neighbour {busy:.3f}"


run(case)
