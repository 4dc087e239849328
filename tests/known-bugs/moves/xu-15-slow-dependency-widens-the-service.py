"""XU-15: beside batch work, a slow dependency has its caller scaled out, at a rate that has held.

The client sends a steady 90 requests a second. `store` turns 90 ms slower, and stays so.
`--alone` leaves the batch work out. `--control` leaves `store` fast.
"""

import os
import sys
import time

from edge import get
from lib import CONTROL, CannotJudge, main, say
from shop import Traffic, service, start


def case(c):
    for host, cpu in zip(("h1", "h2"), sorted(os.sched_getaffinity(0)) * 2):
        c.extra[host] = ["--cpus", cpu]
    store = service("store", "if (q.url == '/slow') globalThis.slow = true; if (globalThis.slow) await sleep(90)", **{"class": "reserved"})
    web = service("web", "burn(4); await call('STORE')", promise="p99 under 80 ms at 100 rps", calls=["store"], replicas=2, max_replicas=8)
    start(c, store, web, hosts=2)
    traffic = Traffic(90)
    if "--alone" not in sys.argv:
        c.apply(dict(name="crunch", replicas=2, cpu=0.3, memory="32MiB", command=["/bin/sh", "-c", "while :; do :; done"]))
    time.sleep(45)
    before = len(c.endpoints("web"))
    if not CONTROL:
        get(("127.0.0.1", c.ports("store")[0]), "/slow")
    began = time.time()
    time.sleep(25)
    after = len(c.endpoints("web"))
    traffic.end()
    say("\n".join(it for it in c.cli("events", "--job", "web").text.splitlines() if "replicas of" in it))
    say("each second:", [traffic.misses(0.08, began + it, began + it + 1)[0] for it in range(-2, 24)], "statuses:", {it[1] for it in traffic.seen})
    if before != 2:
        raise CannotJudge("the service grew before the store turned slow")
    if after > before:
        return f"the traffic was steady, and web went from {before} replicas to {after}"


main(case)
