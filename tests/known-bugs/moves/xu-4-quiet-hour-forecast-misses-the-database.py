"""XU-4: in a quiet hour, `forecast` sizes a reserved dependency for a small part of the supposed traffic.

Each request to `web` takes 5 ms of CPU in `store`, so 300 a second take 1.5 cores, on hosts of one core.
The forecast for web=300rps is asked at 5 requests a second. `--control` asks it at the promised 60.
"""

import os
import time

from lib import CONTROL, main, say
from shop import Traffic, as_json, service, start


def case(c):
    for host, cpu in zip(("h1", "h2", "h3"), sorted(os.sched_getaffinity(0)) * 3):
        c.extra[host] = ["--cpus", cpu]
    store = service("store", "burn(5)", cpu=0.4, **{"class": "reserved"})
    web = service("web", "await call('STORE')", promise="p99 under 900 ms at 60 rps", calls=["store"], replicas=2, max_replicas=20)
    start(c, store, web, hosts=3)
    traffic = Traffic(60)
    time.sleep(25)
    say("at 60 a second:", c.cli("forecast", "--traffic", "web=300rps").text)
    traffic.rate = 60 if CONTROL else 5
    time.sleep(40)
    say(f"at {traffic.rate} a second:", c.cli("forecast", "--traffic", "web=300rps").text)
    answer = as_json(c, "forecast", "--traffic", "web=300rps")
    traffic.end()
    say(answer)
    row = next(it for it in answer["services"] if it["job"] == "store")
    if not any("store" in str(it) for it in answer["bottlenecks"]) and row["basis"] != "declared" and row["cpu"] < 0.9:
        return f"store needs 1.5 cores, more than any host has. The forecast gives it {row['cpu']} ({row['basis']}), and no bottleneck"


main(case)
