"""Two servers each hear one host for 10 s; both hosts are then out of reach for a while, return, and resend all they hold.
Default: away for 11 minutes. --emptied: s1's disk was replaced just before, and they are away for 50 s. --control: away for 50 s, no disk replaced."""

import shutil
import signal
import sys

from lib import CONTROL, Load, main, now, say, sleep

EMPTIED = "--emptied" in sys.argv


def case(c):
    c.build(servers=3, relays=2, hosts=2, via={"h1": ["r1"], "h2": ["r2"]})
    load = Load(c.service(replicas=2), rate=10)
    sleep(15)
    if EMPTIED:
        token = c.call("s2", "POST", "/v1/join-tokens", dict(role="server", name="s1", ttl_seconds=86400))[1]["token"]
        c.kill("s1", signal.SIGTERM)
        shutil.rmtree(c.root / "s1/data")
        (c.root / "s1.token").write_text(token)
    c.cut("r1", ["s2", "s3"])
    c.cut("r2", ["s1"])
    a = int(now())
    if EMPTIED:
        c.start("s1")
    sleep(12)
    c.cut("h1", ["r1"])
    sleep(3)
    c.cut("h2", ["r2"])
    b = int(now())
    c.heal("r1")
    c.heal("r2")
    sleep(50 if EMPTIED or CONTROL else 650)
    c.heal("h1")
    c.heal("h2")
    back = int(now())
    sleep(60 if EMPTIED or CONTROL else 100)
    bad = False
    for s in c.servers:
        ws = c.read(s, f"/v1/jobs/web/latency?from={a}&to={b}")["windows"]
        got = sum(w["count"] for w in ws)
        later = c.read(s, f"/v1/report?job=web&from={b}&to={back}")
        say(
            s,
            f"has {got} of {load.count(a, b)} requests of the split",
            [(w["count"], round(w["coverage"], 2)) for w in ws],
            "| of the time away:",
            later["promises"][0]["requests"],
            "of",
            load.count(later["from"], later["to"]),
        )
        say([l[11:19] + l[-50:] for l in c.log(s).splitlines() if "copied" in l], sum("lacks some" in l for l in c.log(s).splitlines()), "refusals")
        bad |= got != load.count(a, b)
    return bad


main(case, 1000)
