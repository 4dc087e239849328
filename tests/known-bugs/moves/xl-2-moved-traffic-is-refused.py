"""XL-2: a late service's requests are refused within its promised rate, when they move from one proxy to another.

The promise is for 100 requests a second. The clients send 95 a second, evenly spaced, so no second ever has more than promised.
They use one gateway for 6 s and then the other, as when DNS or a load balancer moves them. The service is slow from the third second.
--control sends the same requests through both gateways alike. --routers uses two hosts' routers.
"""

import sys
import time

from lib import CONTROL, CannotJudge
from proxies import by_second, main, play

RATE, SECONDS = 95, 24


def case(c):
    c.up(hosts=2)
    c.sleeper(promise="p99 under 200 ms at 100 rps", replicas=2)
    proxies = [c.router("shop", "h1"), c.router("shop", "h2")] if "--routers" in sys.argv else [c.gateway("g1"), c.gateway("g2")]
    time.sleep(2)
    which = lambda i: i % 2 if CONTROL else i // (6 * RATE) % 2
    start, answers = play([(i / RATE, proxies[which(i)], "/20" if i < 3 * RATE else "/700") for i in range(RATE * SECONDS)])
    by_second(start, answers, 0.2)
    sent = [a.sent for a in answers]
    if any(later - earlier < 1 for earlier, later in zip(sent, sent[110:])):
        raise CannotJudge("the client fell behind, and bunched its requests")
    time.sleep(3)
    print(c.cli("report", "shop").text)
    if refused := [a for a in answers if a.is_surge]:
        return f"{len(refused)} of {len(answers)} requests were refused at {RATE} a second: {refused[-1].text.strip()}"


main(case)
