"""The only server crashes, is down for 15 s, and starts with its clock 70 s behind for 8 s. What it had shown last, and the outage, are thrown away.
--three: three servers; s3 is down, and s2 restarts with its clock 70 s behind for 30 s. --control: the clock is right."""

import signal
import sys

from lib import CONTROL, Load, main, need, now, say, sleep

THREE = "--three" in sys.argv


def case(c):
    odd = "s2" if THREE else "s1"
    c.build(servers=3 if THREE else 1, relays=1, hosts=1, clocks=[odd])
    load = Load(c.service(), rate=10)
    a = int(now()) + 3
    sleep(15)
    windows = lambda s, b: c.read(s, f"/v1/jobs/web/latency?from={a}&to={b}")["windows"]
    written = (file := c.root / odd / "data/history.redb").stat().st_mtime
    need(lambda: file.stat().st_mtime != written, 40, "a checkpoint")
    sleep(4.2)
    shown = {w["start"]: w["count"] for w in windows(odd, int(now()))}
    if THREE:
        c.kill("s3", signal.SIGTERM)
        sleep(10)
    c.kill(odd)
    sleep(1 if THREE else 15)
    c.set_clock(odd, 0 if CONTROL else -70)
    c.start(odd)
    sleep(30 if THREE else 8)
    c.set_clock(odd, 0)
    if THREE:
        c.start("s3")
    sleep(10)
    b = int(now())
    sleep(20)
    load.on = False
    sleep(70 if THREE else 20)
    bad = False
    for s in c.servers:
        ws = windows(s, b)
        after = {w["start"]: w["count"] for w in ws}
        shrunk = {t - a: (n, after.get(t)) for t, n in shown.items() if after.get(t, 0) < n}
        total = c.read(s, "/v1/report?job=web&from=0")["promises"][0]
        say(
            s,
            f"has {total['requests']} of {len(load.done)} requests under any date; seconds that shrank (shown, now): {shrunk}",
            [(w["count"], round(w["coverage"], 1)) for w in ws],
        )
        say([l for l in c.get(s, "/metrics").get("text", "").splitlines() if "misdated" in l and l[0] != "#"])
        bad |= bool(shrunk) or total["requests"] < len(load.done) - 20
    return bad


main(case)
