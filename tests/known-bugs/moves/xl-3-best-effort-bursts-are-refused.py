"""XL-3: half of the promised second is all that best-effort callers get, and all that they leave to the others.

The promise is for 100 requests a second, and the service can do 200. One caller sends 90 requests at once, every 1.1 s.
Plain: that caller is best-effort, and is the only one. --control makes it reserved.
--flood: that caller is a gateway, and best-effort jobs on seven hosts send 100 a second each. --control leaves those out.
"""

import sys
import time

from lib import CONTROL, CannotJudge
from proxies import by_second, main, play

FLOOD = "--flood" in sys.argv


def case(c):
    c.up(hosts=7 if FLOOD else 1)
    c.sleeper(promise="p99 under 200 ms at 100 rps", replicas=2, env=dict(WORKERS="2"))
    caller = c.gateway("g1") if FLOOD else c.router("shop", klass="reserved" if CONTROL else "best-effort")
    others = [c.router("shop", host, "best-effort") for host in c.hosts] if FLOOD and not CONTROL else []
    time.sleep(2)
    flood = [(3 + i / 100, router, "/20") for router in others for i in range(1700)]
    start, everything = play(flood + [(burst * 1.1, caller, "/20") for burst in range(18) for _ in range(90)])
    answers = [a for a in everything if a.address == caller]
    by_second(start, answers, 0.2)
    sent = [a.sent for a in answers]
    if any(later - earlier < 0.95 for earlier, later in zip(sent, sent[100:])):
        raise CannotJudge("the client fell behind, and bunched its requests")
    if flood:
        print(sum(a.status == 200 for a in everything if a.address != caller), "best-effort requests were served")
    time.sleep(3)
    print(c.cli("report", "shop").text)
    if refused := [a for a in answers if a.is_surge]:
        return f"{len(refused)} of the caller's {len(answers)} requests were refused, and it never sent over 90 in a second: {refused[-1].text.strip()}"


main(case)
