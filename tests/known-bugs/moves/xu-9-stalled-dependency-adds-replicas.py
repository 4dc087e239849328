"""XU-9: a dependency's stall adds replicas, though the traffic never left a rate that had held.

The client sends a steady 40 requests a second. `store` stops answering for 5 s, as behind a table lock.
`--volumes` gives the caller a volume, so that it never shrinks again.
`--slow` has `store` only answer 400 ms late for that time. `--control` leaves the stall out.
"""

import sys
import time

from edge import get
from lib import CONTROL, CannotJudge, main, say
from shop import Traffic, service, start

STORE = "if (q.url == '/lock') globalThis.until = Date.now() + 5000; else if (globalThis.until > Date.now()) await sleep(%s)"


def case(c):
    c.own_volume_dir()
    store = service("store", STORE % ("400" if "--slow" in sys.argv else "globalThis.until - Date.now()"), **{"class": "reserved"})
    web = service("web", "await call('STORE'); await inTurn(6)", promise="p99 under 300 ms at 50 rps", calls=["store"], max_replicas=8)
    start(c, store, web | (dict(volumes=["data"]) if "--volumes" in sys.argv else {}))
    traffic = Traffic(40)
    time.sleep(35)
    before, began = len(c.endpoints("web")), time.time()
    if not CONTROL:
        get(("127.0.0.1", c.ports("store")[0]), "/lock")
    time.sleep(15)
    traffic.end()
    most, after = max(traffic.misses(0.3, began + it, began + it + 1)[0] for it in range(14)), len(c.endpoints("web"))
    say("the client's busiest second had", most, "requests; sent and missed:", traffic.misses(0.3, began))
    say(c.cli("events", "--job", "web").text)
    say(c.cli("capacity", "web").text)
    if most > 44 or before != 1:
        raise CannotJudge("the client was not steady, or the service grew before the stall")
    if after > before:
        return f"no second had over {most} arrivals, and web went from {before} replica to {after}"


main(case)
