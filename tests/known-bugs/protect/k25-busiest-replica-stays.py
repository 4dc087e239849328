"""K25. One of three replicas turns slow while its peers hold. It has twice their traffic, all of it well within the promise, and is never replaced.
`--fitful` gives it even traffic, and makes it slow for one second in three. The control has even traffic and steady slowness."""

import sys
import time

from lib import BIN, CONTROL, CannotJudge, apply, get, job, later, port_of, run, running, spawn, start, tb, until


def case():
    fitful = "--fitful" in sys.argv
    start(hosts=3, cpus=2)
    apply(
        {
            "name": "web",
            "command": ["tailbound", "lab", "service"],
            "promise": "p99 under 100 ms at 1000 requests per second",
            "replicas": 3,
            "cpu": 0.25,
            "memory": "64MiB",
        }
    )
    tasks = running("web")
    for n, task in enumerate(tasks):
        spawn(BIN, "lab", "load", "--to", task["address"], "--seconds", "200", "--rate", "100" if n == 0 and not (CONTROL or fitful) else "50")
    time.sleep(35)
    at, steady = time.time(), CONTROL or not fitful

    def slow():
        while True:
            time.sleep(1.05 - time.time() % 1)
            get(port_of(tasks[0]), "/delay?ms=200" + ("" if steady else "&for_ms=700"), "POST")
            time.sleep(2)

    later(slow)
    replaced = until(lambda: len(job("web")["tasks"]) > 3, 90, step=1)
    print(tb("status", "web")[1])
    if replaced:
        return False, "it was replaced after %.0f s" % (time.time() - at)
    if job("web")["promise_state"] != "broken":
        raise CannotJudge("the promise is not broken")
    return True, "after 90 s the promise is broken, and the slow replica is neither replaced nor shown as blocked"


run(case)
