"""PRO-14. Two reserved tasks of one thread each run on a host of two CPUs, beside a promise. One is within its reservation, and the other, `small`, is over
it (RESERVE, 0.3 cores). No CPU is idle, yet a batch job takes much of `small`'s. In the control the first task sleeps.
It needs two CPUs that nothing else uses."""

import os
import time

from lib import CONTROL, CannotJudge, apply, batch, cores, cpu, must, run, running, start


def hog(threads):
    return ["tailbound", "lab", "batch", "--kind", "cpu", "--threads", str(threads)]


def case():
    reserve = float(os.environ.get("RESERVE", 0.3))
    start(cpus=2)
    apply({"name": "web", "command": ["tailbound", "lab", "service"], "promise": "p99 under 500 ms at 10 rps", "cpu": 0.1, "memory": "64MiB"})
    work = batch(command=hog(8), cpu=0.1)
    apply({"name": "big", "class": "reserved", "command": ["sleep", "999"] if CONTROL else hog(1), "cpu": 1.2, "memory": "64MiB"})
    apply({"name": "small", "class": "reserved", "command": hog(1), "cpu": reserve, "memory": "64MiB"})
    small = running("small")[0]["pid"]
    time.sleep(5)
    before, beside = cpu(work), cores(small, 10)
    taken = (cpu(work) - before) / 10
    must("stop", "work")
    time.sleep(3)
    alone = cores(small, 10)
    if alone < 0.85:
        raise CannotJudge("something else uses these CPUs: it gets %.2f cores with no batch work" % alone)
    return beside < 0.9 * alone, "the reserved task gets %.2f cores with no batch work, and %.2f beside a batch job, which gets %.2f" % (alone, beside, taken)


run(case)
