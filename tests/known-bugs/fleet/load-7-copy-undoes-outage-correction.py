"""LOAD-7: K16 with three servers. They are stopped a second apart, a replica ends early in the outage of 70 s, and they are started 2.5 s apart.
One that copies a peer's history misses the ended task for good. --control: no replica ends."""

import signal

from lib import CONTROL, Load, Unjudged, main, need, now, say, sleep


def case(c):
    c.build(servers=3, relays=1, hosts=1)
    c.service(replicas=1 if CONTROL else 2)
    sleep(8)
    need(lambda: c.call("s1", "POST", "/v1/jobs/web/scale", dict(replicas=1))[0] == 200, 5, "the scale")
    load = Load(need(lambda: len(e := c.read("s1", "/v1/jobs/web/endpoints")["endpoints"]) == 1 and e, 20, "one endpoint"), rate=5)
    sleep(0.5)
    for s in c.servers:
        c.kill(s, signal.SIGTERM)
        sleep(1.2)
    a = int(now()) + 10
    sleep(70)
    b = int(now())
    for s in c.servers:
        c.start(s)
        sleep(2.5)
    sleep(80)
    low, copied = False, False
    for s in c.servers:
        [report] = c.read(s, f"/v1/report?job=web&from={a}&to={b}")["promises"]
        copies = c.log(s).count("copied the latency history")
        windows = c.read(s, f"/v1/jobs/web/latency?from={a}&to={b}")["windows"]
        say(
            s,
            f"counts {sum(w['count'] for w in windows)} of {load.count(a, b)}; its report has coverage {report['coverage']:.2f}; {copies} copies; low seconds:",
            [w["start"] - a for w in windows if w["coverage"] < 1],
        )
        low |= report["coverage"] < 0.99
        copied |= copies > 0
    if not low and not copied and not CONTROL:
        raise Unjudged("no server copied another")
    return low


main(case)
