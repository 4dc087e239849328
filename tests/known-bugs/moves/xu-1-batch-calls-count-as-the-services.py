"""XU-1: the calls of brief batch runs are counted as those of a promised service on the same host.

`web` makes one call to `api` for each request. Every 7 s a batch run makes 300 calls to `api`, and ends.
`--once` has a single run of 2,000 calls. `--control` leaves the batch job out.
"""

import sys
import time

from lib import CONTROL, CannotJudge, main, say
from shop import Traffic, link, node, service, start

IS_ONCE = "--once" in sys.argv


def case(c):
    api = service("api", promise="p99 under 300 ms at 100 rps")
    web = service("web", "await call('API')", promise="p99 under 600 ms at 50 rps", calls=["api"])
    start(c, api, web)
    program = f"(async () => {{ for (let i = 0; i < {2000 if IS_ONCE else 300}; i++) await call('API'); process.exit() }})()"
    export = node("export", program, calls=["api"], tasks=1)
    traffic, began, worst, runs = Traffic(10), time.time(), {}, 0
    while (age := time.time() - began) < 65:
        if not CONTROL and (age > 30 and not runs if IS_ONCE else age > 7 * runs):
            c.apply(export | dict(env=dict(PART=str(runs := runs + 1))), "--wait")
        time.sleep(1)
        worst = max(worst, link(c, "web", "api"), key=lambda it: it.get("calls_per_request") or 0)
    traffic.end()
    say("web's client sent, and saw miss:", traffic.misses(0.6))
    say("web asks of api:", worst)
    say(c.cli("status", "web").text)
    if traffic.misses(0.6)[1] > 20:
        raise CannotJudge("the service was not steady")
    if (worst.get("calls_per_request") or 1) > 1.5 and "estimate" not in worst["message"]:
        return f"web makes 1 call for each request, and is said to make {worst['calls_per_request']}: {worst['verdict']}"


main(case)
