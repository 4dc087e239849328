"""PRO-7. A host refuses a new promise because its service was well over target a moment ago (`spike`). After an orderly
restart of its agent it accepts the same job. `--crash` restarts the service's process instead. The control only waits."""

import os
import signal
import sys
import time

from lib import CONTROL, SERVER, CannotJudge, apply, get, load, port_of, run, running, start, start_node, stop_node, tb


def case():
    start(cpus=4)
    apply({"name": "web", "command": ["tailbound", "lab", "service"], "promise": "p99 under 100 ms at 100 requests per second", "cpu": 0.5, "memory": "64MiB"})
    task = running("web")[0]
    load("web", 100)
    time.sleep(22)
    get(port_of(task), "/delay?ms=500&for_ms=4000", "POST")
    time.sleep(35)
    new = {"name": "new", "command": ["python3", "-c", SERVER], "promise": "p99 under 200 ms at 20 requests per second", "cpu": 0.25, "memory": "64MiB"}
    rc, out = tb("apply", "-", job=new)
    print(out)
    if not rc or "last 15 minutes" not in out:
        raise CannotJudge("the first submission was not refused for the spike")
    if "--crash" in sys.argv:
        os.kill(task["pid"], signal.SIGKILL)
    elif not CONTROL:
        stop_node("host-1")
        start_node("host-1")
    time.sleep(12)
    rc, out = tb("apply", "-", job=new)
    print(out)
    if rc and "last 15 minutes" not in out:
        raise CannotJudge("it was refused for another reason")
    return not rc, "under a minute after its service was at five times its target, the host %s a new promise" % ("refuses" if rc else "takes")


run(case)
