"""HIS-6: the only server's clock is three days ahead for three hours, and is put right. The requests of the hour before are gone for good, and a missed promise is `kept`.
Steps of the clock stand in for the hours that pass. --control: it is 3 hours ahead."""

from lib import CONTROL, Load, Unjudged, main, now, say, sleep


def case(c):
    c.build(servers=1, clocks=["s1"])
    load = Load(c.service(), rate=10)
    a = int(now()) // 3600 * 3600
    load.path = "/err"
    sleep(20)
    load.path = "/ok"
    sleep(8)
    errors = sum(s == "500" for *_, s in load.done)

    def view(what):
        found = c.read("s1", f"/v1/report?job=web&from={a - 7200}&to={a + 7200}")["promises"]
        say(what, [{k: p.get(k) for k in ("requests", "errors", "failed", "kept", "coverage")} for p in found])
        return sum(p.get("errors", p.get("failed")) for p in found)

    if view("before") != errors:
        raise Unjudged("not all were counted")
    ahead = 10800 if CONTROL else 259200
    for what, offset, seconds in (
        ("ahead", ahead, 15),
        ("3 hours later", ahead + 10800, 15),
        ("right", 0, 80),
        ("3 hours later", 10800, 20),
        ("6 hours later", 21600, 20),
        ("4 days later", 345600, 20),
    ):
        c.set_clock("s1", offset)
        sleep(seconds)
        left = view(what)
    return left < errors


main(case)
