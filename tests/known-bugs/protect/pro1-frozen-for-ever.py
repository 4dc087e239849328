"""PRO-1. A quiet service gets three slow requests and then no more. All batch work on its host stays frozen.
The control leaves the third request out. WATCH is the number of seconds to wait for a thaw (60)."""

import os
import time

from lib import CONTROL, SERVER, CannotJudge, apply, batch, cores, get, later, metric, port_of, run, running, say, start, tb, until


def case():
    start(cpus=2)
    apply({"name": "web", "command": ["python3", "-c", SERVER], "promise": "p99 under 100 ms at 20 requests per second", "cpu": 0.5, "memory": "64MiB"})
    port, pid = port_of(running("web")[0]), batch()
    for _ in range(50):
        get(port)
        time.sleep(0.1)
    free = cores(pid, 3)
    if free < 0.05:
        raise CannotJudge("the batch task gets only %.2f cores when free" % free)
    later(get, port, "/300")
    later(get, port, "/300")
    time.sleep(0.5)
    if not CONTROL:
        get(port, "/300")
    time.sleep(8)  # A floor, if these made two bad windows, is over by now.
    watch, at = int(os.environ.get("WATCH", 60)), time.time()
    thawed = until(lambda: cores(pid, 2) > free / 10, watch)
    say("host's throttle:", metric("host-1", "throttle"))
    print(tb("why", "work")[1])
    print(tb("status", "web")[1])
    if thawed:
        return False, "the batch task runs %.0f s after the last request" % (time.time() - at + 8)
    return True, "the batch task (%.2f cores when free) is still frozen %d s after the service's last request" % (free, watch + 8)


run(case)
