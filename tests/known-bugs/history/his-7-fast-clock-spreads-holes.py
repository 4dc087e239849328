"""HIS-7: s3 is down, and s2 restarts with its clock two days ahead for 30 s. s3 returns and copies s2; s1 copies too. Both, whose clocks were always right, lack requests for good.
--control: the clock is right."""

import signal

from lib import CONTROL, Load, main, now, say, sleep


def case(c):
    c.build(servers=3, relays=1, hosts=1, clocks=["s2"])
    load = Load(c.service(), rate=10)
    a = int(now()) // 60 * 60
    sleep(15)
    c.kill("s3", signal.SIGTERM)
    sleep(10)
    c.kill("s2", signal.SIGTERM)
    c.set_clock("s2", 0 if CONTROL else 172800)
    c.start("s2")
    sleep(30)
    c.set_clock("s2", 0)
    c.start("s3")
    back = int(now())
    sleep(30)
    load.on = False
    b = (int(now()) + 62) // 60 * 60
    say("s3 came back at", back - a)
    sleep(max(b + 10 - now(), 100))
    bad = False
    for s in c.servers:
        rows = [
            (p["requests"], load.count(m, m + 60), round(p["coverage"], 2))
            for m in range(a, b, 60)
            for p in c.read(s, f"/v1/report?job=web&from={m}&to={m + 60}")["promises"]
        ]
        ws = c.read(s, f"/v1/jobs/web/latency?from={a}&to={b}")["windows"]
        say(
            s,
            "report by minute (counted, sent, coverage):",
            rows,
            "/latency:",
            sum(w["count"] for w in ws),
            "of",
            len(load.done),
            [(w["start"] - a, w["count"], round(w["coverage"], 2)) for w in ws if w["seconds"] > 1],
            [l[11:19] + l[-36:] for l in c.log(s).splitlines() if "history" in l],
        )
        bad |= sum(r[0] for r in rows) < len(load.done) - 1
    return bad


main(case)
