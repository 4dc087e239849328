"""HIS-5: A host's last service task ends (the job goes from 2 replicas to 1) while the relay cannot reach one server for 30 s. That server misses the task for good.
--pause, --kill: the server is paused, or down, for that time. --control: no fault."""

import signal
import sys

from lib import CONTROL, Load, main, now, say, sleep


def case(c):
    c.build(servers=3, relays=1, hosts=2)
    load = Load(c.service(replicas=2), rate=10)
    a = int(now()) + 3
    sleep(8)
    s = "s3" if c.leader() != "s3" else "s2"
    if CONTROL:
        pass
    elif "--pause" in sys.argv:
        c.send(s, signal.SIGSTOP)
    elif "--kill" in sys.argv:
        c.kill(s, signal.SIGTERM)
    else:
        c.cut("r1", [s])
    sleep(2)
    c.service(replicas=1)
    sleep(28)
    if CONTROL:
        pass
    elif "--pause" in sys.argv:
        c.send(s, signal.SIGCONT)
    elif "--kill" in sys.argv:
        c.start(s)
    else:
        c.heal("r1")
    b = int(now()) + 10
    sleep(80)
    seen = {}
    for x in c.servers:
        r = c.read(x, f"/v1/report?job=web&from={a}&to={b}")
        p = r["promises"][0]
        seen[x] = p["coverage"]
        low = [(w["start"] - a, round(w["coverage"], 2)) for w in c.read(x, f"/v1/jobs/web/latency?from={a}&to={b}")["windows"] if w["coverage"] < 1]
        say(
            x,
            f"counted {p['requests']} of {load.count(r['from'], r['to'])}, coverage {p['coverage']:.3f}; seconds under 1: {low}",
            c.cli(x, "report", "web").splitlines()[3][:40],
        )
    return min(seen.values()) < 0.97


main(case)
