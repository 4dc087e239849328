"""Three servers. The leader's clock is an hour behind (or `--ahead`), which moves nothing. Then a follower stays dead for ten minutes.
`--follower` gives the wrong clock to the follower that lives. Takes 12 minutes. `--control` leaves the follower alive."""

import signal
import sys
import time

from clocks import main
from lib import CONTROL, CannotJudge, fetch, say, until
from steady import Load

BY = 3600 if "--ahead" in sys.argv else -3600


def case(c):
    for s in ("s1", "s2", "s3"):
        c.clock(s, 0)
    c.up(servers=3)
    port = c.web()
    leader = c.leader()
    dead, right = [s for s in c.servers if s != leader]
    if "--follower" in sys.argv:
        leader, right = right, leader
    c.clock(leader, BY)
    time.sleep(3)
    token = lambda name, ttl: c.api("POST", "/v1/tokens", dict(name=name, role="admin", ttl_seconds=ttl))[1]["token"]
    short, long = token("short", 20), token("long", 3000)
    due = time.gmtime(time.time() + 2700)
    c.apply(dict(name="nightly", command=["/bin/true"], tasks=1, schedule=f"{due.tm_min} {due.tm_hour} * * *"))
    load, began = Load(5, lambda: fetch(port)), time.time()
    if not CONTROL:
        c.stop(dead, how=signal.SIGKILL)

    def look():
        return dict(
            off_by={s: c.off_by(s) for s in (leader, right)},
            leader=c.leader(),
            expired_token_backup=c.api("GET", "/v1/cluster/snapshot", via=leader, token=short)[0],
            valid_token=c.api("GET", "/v1/jobs", via=leader, token=long)[0],
            runs=sum(e["kind"] == "run_started" for e in c.get("/v1/events?job=nightly").get("events", [])),
        )

    time.sleep(30)
    say("after 30 s:", before := look())
    if abs(before["off_by"][leader]) > 2 or before["expired_token_backup"] != 401 or before["runs"]:
        raise CannotJudge("it was wrong from the start")
    until(lambda: abs(c.off_by(leader) or 0) > 5, 590, step=2)
    moved = int(time.time())
    time.sleep(40)
    say(f"after {time.time() - began:.0f} s:", after := look())
    say("a write with the expired token:", c.api("POST", "/v1/tokens", dict(name="heir", role="admin"), via=leader, token=short)[0])
    for s in (leader, right):
        status, body = c.api("GET", f"/v1/jobs/web/latency?from={moved + 5}&to={moved + 30}&step=25", via=s)
        say(
            s,
            "counted",
            status,
            [(w["count"], w["coverage"]) for w in body.get("windows", [])],
            "of",
            len(load.between(moved + 5, moved + 30)),
            "state",
            c.get("/v1/jobs/web", via=s).get("promise_state"),
            c.get("/v1/jobs/web", via=s).get("measured"),
        )
    say(c.cli("report", check=False).text)
    say(c.cli("doctor", check=False).text[-900:])
    if not CONTROL:
        c.start(dead)
        time.sleep(20)
        say("with the third back:", look(), "counted", c.counted("web", moved + 5, moved + 30))
        say(c.cli("report", check=False).text)
    if abs(after["off_by"][leader]) > 2:
        return f"one wrong clock of three moved fleet time: {after}"


main(case, 900)
