"""XU-7: after a dependency stalls, the incident is blamed on a surge that never came.

The client sends a steady 40 requests a second, and 50 are promised. `store` stops answering for 5 s, as behind a table lock.
`--control` has `store` answer each request 400 ms late for that time, so that no backlog forms.
"""

import time

from edge import get
from lib import CONTROL, CannotJudge, main, say
from shop import Traffic, incident, service, start

STORE = "if (q.url == '/lock') globalThis.until = Date.now() + 5000; else if (globalThis.until > Date.now()) await sleep(%s)"


def case(c):
    store = service("store", STORE % ("400" if CONTROL else "globalThis.until - Date.now()"), **{"class": "reserved"})
    web = service("web", "await call('STORE'); await inTurn(6)", promise="p99 under 300 ms at 50 rps", calls=["store"])
    start(c, store, web)
    traffic = Traffic(40)
    time.sleep(40)
    began = time.time()
    get(("127.0.0.1", c.ports("store")[0]), "/lock")
    time.sleep(15)
    traffic.end()
    most = max(traffic.misses(0.3, began + it, began + it + 1)[0] for it in range(14))
    found = incident(c, "web", began)
    say("the client's busiest second had", most, "requests; sent and missed:", traffic.misses(0.3, began))
    say(found)
    say(c.cli("why", "web").text)
    if most > 50 or found["start"] < began - 1:
        raise CannotJudge("the client was not steady, or the trouble began before the stall")
    if found["cause"]["kind"] == "surge":
        return f"no second had over {most} arrivals, and the cause is {found['cause']}"


main(case)
