"""XL-1: after one slow second, gateways go on refusing traffic above the promised rate, though the service keeps its target.

The service has no limit of capacity. It is promised 100 requests a second, and gets 200.
Plain: two gateways, and a target of 500 ms. The service takes 50 ms, then 700 ms for one second, and then 350 ms.
--bursts: one gateway, and 250 ms. The service takes 50 ms before and after its slow second, and the requests come 150 at a time.
--control leaves out the slow second.
"""

import os
import sys
import time

from lib import CONTROL, CannotJudge
from proxies import by_second, main, play

RATE, AFTER, BURSTS = 200, int(os.environ.get("SECONDS_AFTER", 45)), "--bursts" in sys.argv
TARGET = 0.25 if BURSTS else 0.5


def case(c):
    c.up()
    gateways = [c.gateway(name) for name in (["g1"] if BURSTS else ["g1", "g2"])]
    c.sleeper(promise=f"p99 under {TARGET * 1000:.0f} ms at 100 rps", replicas=2)
    time.sleep(2)
    ms = lambda t: 50 if t < 7.5 else 700 if t < 8.5 and not CONTROL else 50 if BURSTS else 350
    at = lambda i: i // 150 * 0.75 if BURSTS else i / RATE
    start, answers = play([(at(i), gateways[i % len(gateways)], f"/{ms(at(i))}") for i in range(RATE * (9 + AFTER))])
    by_second(start, answers, TARGET, 3)
    print(c.cli("status", "shop").text)
    last = [a for a in answers if a.sent > start + 9 + AFTER - 15]
    served = [a for a in answers if a.sent > start + 12 and a.status == 200]
    if sum(a.took > TARGET for a in served) > 0.005 * len(served):
        raise CannotJudge("the service did not keep its target")
    if refused := [a for a in last if a.is_surge]:
        return f"{len(refused)} of {len(last)} requests were refused, {AFTER - 15} to {AFTER} s after the last late one: {refused[-1].text.strip()}"


main(case)
