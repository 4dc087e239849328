"""FLT-8: an assignment that takes over 0.3 s on a relay's link is never delivered. Needs tc with tbf."""

import signal

from lib import CONTROL, Load, main, need, now, say, sh, sleep, until


def case(c):
    c.build(servers=1, relays=2, hosts=1, via={"h1": ["r2"]})
    c.hollow(20, "near", ["r1"])
    c.hollow(4, "far", ["r2"])
    sh("tc", "qdisc", "add", "dev", "vr2", "root", "tbf", "rate", "1000mbit" if CONTROL else "10mbit", "burst", "64k", "latency", "50ms")
    Load(c.service(require={"host": "h1"}), rate=10)
    for i in range(40):
        c.put(f"job{i}", command=["/bin/sleep", "900"], cpu=0.01, memory="8MiB", env={"CONFIG": str(i) + "x" * 60_000}, require={"host": "h1"})
        sleep(0.3)
    need(lambda: c.read("s1", "/v1/cluster")["tasks"]["running"] == 41, 30, "the jobs")
    sleep(3)
    cursor = c.read("s1", "/v1/events?last=1")["cursor"]
    c.kill("h1", signal.SIGTERM)
    c.start("h1")
    began = now()
    sleep(3)
    back = until(lambda: c.ages()["h1"] < 3000, 90, 0.25)
    say(
        f"h1 is {'fresh' if back else 'still not usable'} {now() - began:.0f} s after its agent's restart:",
        {k: v for k, v in c.read("s1", "/v1/hosts/h1").items() if k in ("state", "measurement_age_ms")},
    )
    say(
        "events:",
        [(e["kind"], e.get("host")) for e in c.events(after=cursor)][:6],
        "| sent to r2:",
        sh("tc", "-s", "qdisc", "show", "dev", "vr2").stdout.split("Sent")[1].split()[0],
        "bytes",
    )
    say("warnings:", [line for n in ("s1", "r2", "h1") for line in c.log(n).splitlines() if "WARN" in line][-3:])
    return not back


main(case)
