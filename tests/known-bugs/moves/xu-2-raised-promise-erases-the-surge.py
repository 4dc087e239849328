"""XU-2: once the promise is changed, an earlier surge is no longer the cause of its incident.

A service that promises 20 requests a second gets 150, and is late. Its owner then raises the promise to 30.
`--control` changes `max_replicas` instead.
"""

import time

from lib import CONTROL, CannotJudge, main, say
from shop import Traffic, incident, service, start


def case(c):
    web = service("web", "await inTurn(10)", promise="p99 under 300 ms at 20 rps", shed=False)
    start(c, web)
    traffic = Traffic(20)
    time.sleep(40)
    began = traffic.surge(150, 5, 0.3)
    before = incident(c, "web", began)
    say("before:", before)
    if before["cause"]["kind"] != "surge":
        raise CannotJudge("the surge was not named at first")
    c.apply(web | (dict(max_replicas=2) if CONTROL else dict(promise="p99 under 300 ms at 30 rps")), "--wait")
    traffic.end()
    after = incident(c, "web", began)
    say("after:", after)
    say(c.cli("report", "web").text)
    if after["cause"]["kind"] not in ("surge", "unknown"):
        return f"the cause is now {after['cause']}"


main(case)
