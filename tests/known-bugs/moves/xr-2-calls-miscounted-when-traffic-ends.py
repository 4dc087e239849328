"""XR-2: when a caller's traffic ends, its calls for each request are overstated, and stay so.

Eight services each call a job of their own exactly once for each request. Each promises 100 a second, and its callee 110.
They get a steady 20 a second until the figure has been learned as 1. Then their traffic ends, one second after another, since
the error depends on where the end falls in the leader's 8 s cycle. `--control` lets the traffic go on.
"""

import time

from lib import CONTROL, CannotJudge, say, until
from steady import Load, main

PAIRS = range(8)


def case(c):
    c.up(hosts=2)
    for i in PAIRS:
        c.apply(c.service(f"back{i}", promise="p99 under 300 ms at 110 rps", cpu=0.05, max_replicas=3, env=dict(PAIR=str(i))))
        c.apply(c.service(f"front{i}", promise="p99 under 600 ms at 100 rps", cpu=0.05, calls=[f"back{i}"], env=dict(CALLS=f"back{i}")))
    until(lambda: all(c.endpoints(f"{side}{i}") for i in PAIRS for side in ("front", "back")), 40, "the replicas")
    time.sleep(3)
    loads = [Load(20, lambda port=c.ports(f"front{i}")[0]: c.request("x", address=("127.0.0.1", port))) for i in PAIRS]
    began = time.time()
    link = lambda i: (c.get(f"/v1/jobs/front{i}").get("calls") or [{}])[0]
    until(lambda: time.time() > began + 24 and all(link(i).get("calls_per_request") == 1 for i in PAIRS), 60, "every figure to be 1", 0.5)
    say("learned:", {link(i)["verdict"] for i in PAIRS}, "at 1 call for each request")
    for load in loads:
        load.on = CONTROL
        time.sleep(1)
    time.sleep(25)
    if failed := sum(r[2] != 200 for load in loads for r in load.record):
        raise CannotJudge(f"{failed} requests failed")
    wrong = []
    for i in PAIRS:
        front, back = c.get(f"/v1/jobs/front{i}"), c.get(f"/v1/jobs/back{i}")
        say(f"front{i}: {front['promise_state']}; {link(i)['verdict']}: {link(i)['message']}; back{i} wants {back['wanted']} replicas")
        if (link(i)["calls_per_request"] or 1) > 1.15 or link(i)["verdict"] in ("over_promise", "ruled_out"):
            wrong.append(link(i)["calls_per_request"])
    if wrong:
        return f"{len(wrong)} of 8 services that make exactly one call are said to make {wrong}"


main(case, 170)
