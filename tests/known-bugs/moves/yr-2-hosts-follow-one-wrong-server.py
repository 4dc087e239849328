"""Three servers, one with a clock 40 s behind, which moves nothing. The other two are down for a while, and an agent restarts meanwhile.
The service answers well, and then fails every request during the outage. `--control` leaves all clocks right.
`--stay` restarts no agent, and passes. `--long` restarts none either, but the outage lasts ten minutes. `--ahead` puts the clock an hour ahead."""

import signal
import sys
import time

from clocks import main
from lib import CONTROL, say, until
from steady import Load

LONG = "--long" in sys.argv
BY = 3600 if "--ahead" in sys.argv else -640 if LONG else -40


def case(c):
    c.clock("s1", 0)
    c.up(servers=3)
    c.apply(c.service("web", promise="p99 under 500 ms at 20 rps"), "--wait")
    port = until(lambda: c.ports("web"), 20, "an endpoint")[0]
    c.clock("s1", 0 if CONTROL else BY)
    path = ["/"]
    load = Load(10, lambda: c.request("web", path[0], address=("127.0.0.1", port)))
    began = int(time.time()) + 3
    time.sleep(45)
    calm = int(time.time()) - 3

    def shown(a, b):
        windows = until(lambda: c.get(f"/v1/jobs/web/latency?from={a}&to={b}&step=1", via="s2").get("windows"), 20, "the history")
        return dict(
            count=sum(w["count"] for w in windows),
            errors=sum(w["errors"] for w in windows),
            covered=sum(w["coverage"] == 1 for w in windows),
            seconds=len(windows),
        )

    say("the calm period:", before := shown(began, calm), "fleet time is off by", [c.off_by(s) for s in c.servers])
    c.stop("s2", "s3", how=signal.SIGKILL)
    time.sleep(3)
    if LONG:
        load.on = False
        time.sleep(600)
        load = Load(10, lambda: c.request("web", path[0], address=("127.0.0.1", port)))
    elif "--stay" not in sys.argv:
        c.stop("h1")
        c.start("h1")
    time.sleep(5)
    path[0], first = "/fail", int(time.time())
    time.sleep(10)
    path[0], last = "/", int(time.time()) + 1
    time.sleep(2)
    c.start("s2")
    c.start("s3")
    c.settle()
    time.sleep(15)
    say("the calm period again:", after := shown(began, calm))
    say("the failures:", bad := shown(first - 1, last + 1), "of a true", sum(r[2] == 500 for r in load.record))
    say(c.cli("report", "--json", check=False).text[:0], c.cli("report", check=False).text)
    if after["errors"] != before["errors"] or bad["errors"] < 80:
        return f"one wrong clock of three misdated requests: the calm period went from {before} to {after}, and the period of the failures shows {bad}"


main(case, 900)
