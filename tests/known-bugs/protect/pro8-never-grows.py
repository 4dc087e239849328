"""PRO-8. A service has one worker that waits 20 ms for each request, so a replica serves under 50 a second. It promises 70 and
allows 4 replicas. If its traffic is at the promised rate from the start, no replica is ever added and nothing says why.
In the control it first gets 12 s of light traffic."""

import time

from lib import CONTROL, SERVER, CannotJudge, apply, job, load, run, start, tb, until


def case():
    start(cpus=4)
    apply(
        {
            "name": "web",
            "command": ["python3", "-c", SERVER, "one"],
            "env": {"MS": "20"},
            "replicas": 1,
            "max_replicas": 4,
            "promise": "p99 under 400 ms at 70 requests per second",
            "cpu": 0.25,
            "memory": "64MiB",
        }
    )
    if CONTROL:
        load("web", 20, 12).wait()
    load("web", 70)
    at = time.time()
    grown = until(lambda: job("web")["wanted"] > 1, 150, step=1)
    why = tb("why", "web")[1]
    print(why)
    print(tb("capacity", "web")[1])
    if grown:
        return False, "a replica was added after %.0f s" % (time.time() - at)
    if job("web")["promise_state"] != "broken":
        raise CannotJudge("one replica was enough")
    return "blocked" not in why.lower(), "after 150 s it is broken with 1 of the 4 replicas that it may have, on an empty host"


run(case)
