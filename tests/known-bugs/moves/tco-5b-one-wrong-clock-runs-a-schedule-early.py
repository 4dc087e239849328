"""One server of three has a clock an hour ahead. After the servers restart, with the relay up throughout, a job due in 30 minutes runs now.
It is a race (about one restart in three that s1 wins), so this tries 16 times. --control: the clock is right. Needs libfaketime."""

from lib import CONTROL, CannotJudge, main, say, signal, time, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.up(servers=3)
    c.shift_clock("s1", "+0" if CONTROL else "+1h")
    c.apply(dict(name="cron", command=["/bin/true"], tasks=1, schedule=f"{(time.gmtime().tm_min + 30) % 60} * * * *"))
    led = 0
    for _ in range(16):
        c.stop(*c.servers, how=signal.SIGKILL)
        time.sleep(8)
        for name in c.servers:
            c.start(name)
        led += until(lambda: c.get("/v1/cluster"), 20, "a leader")["leader"] == "s1"
        time.sleep(4)
        if runs := c.get("/v1/jobs/cron").get("runs"):
            say([(e["kind"], round(e["time"] - time.time()), e["reason"]) for e in c.get("/v1/events?job=cron")["events"]])
            return f"a run that is due in about half an hour has already {runs[0]['state']}"
    if led < 3:
        raise CannotJudge(f"s1 led only {led} times")


main(case)
