"""One server of three has a clock an hour ahead. If it leads after a restart before a relay is back, every team is charged that hour.
--control: its clock is right. Needs libfaketime."""

from lib import CONTROL, CannotJudge, main, say, time, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.shift_clock("s2", "+0" if CONTROL else "+1h")
    c.up(servers=3)
    began = time.time()
    c.apply({"name": "api", "class": "reserved", "command": ["/bin/sleep", "999"], "cpu": 1})
    time.sleep(2)
    c.stop("r1", "s2")
    c.start("s2")
    for _ in range(20):
        time.sleep(3)
        if (leader := until(lambda: c.get("/v1/cluster"), 20, "a leader")["leader"]) == "s2":
            break
        c.stop(leader)
        c.start(leader)
    else:
        raise CannotJudge("s2 never led")
    c.start("r1")
    c.settle()
    time.sleep(10)
    usage = c.get("/v1/usage")
    say(usage, "now", time.time())
    charged, real = usage["teams"][0]["committed_core_hours"] * 3600, time.time() - began
    if abs(charged - real) > 10:
        return f"one core, held for {real:.0f} s, was charged as {charged:.0f} s"


main(case)
