"""FIN-2 (L4): a server that is paused for 2.5 s while the relays' links are slow keeps a coverage below 1 for a second whose requests it has.
--control pauses no server. --fast leaves the links alone."""

import random
import signal
import sys

from lib import CONTROL, Load, Unjudged, main, now, say, sleep


def case(c):
    c.build(servers=3, relays=3, hosts=4)
    load = Load(c.service(replicas=4), 10)
    sleep(8)
    start = int(now())
    for turn in range(8):
        for r in c.relays * ("--fast" not in sys.argv):
            if c.inside(r, *"tc qdisc replace dev eth0 root netem delay 40ms 30ms rate 200kbit".split(), check=False).returncode:
                c.inside(r, *"tc qdisc replace dev eth0 root tbf rate 200kbit burst 8k latency 300ms".split())
            c.inside(r, "nft", "add table ip cut; add chain ip cut i { type filter hook input priority 0; }; add rule ip cut i numgen random mod 100 < 4 drop")
        sleep(2 + random.random())
        s = c.read("s1", "/v1/cluster")["leader"]
        if not CONTROL:
            c.send(s, signal.SIGSTOP)
            say("pausing", s, "at", round(now() - start, 1))
        sleep(2.5)
        c.send(s, signal.SIGCONT)
        sleep(2.5)
        for r in c.relays * ("--fast" not in sys.argv):
            c.inside(r, *"tc qdisc del dev eth0 root".split())
            c.heal(r)
        sleep(2)
    end = int(now())
    sleep(25)
    low = False
    for s in c.servers:
        windows = c.read(s, f"/v1/jobs/web/latency?from={start}&to={end}&step=1")["windows"]
        if not windows:
            raise Unjudged("no windows")
        say(
            s,
            len(windows),
            "windows; low:",
            found := [(w["start"] - start, w["count"], load.count(w["start"], w["start"] + 1), w["coverage"]) for w in windows if w["coverage"] < 1],
        )
        low |= bool(found)
    return low


main(case)
