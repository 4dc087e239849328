"""LOAD-6: HIS-3 for batch work. For 13 s s1 hears only h1, and the others only h2, while batch tasks finish on both. The hosts,
which run different services, are then away for 11 minutes, and return with all that they kept. --control: they are away for 50 s."""

from lib import CONTROL, Unjudged, main, need, now, say, sleep


def case(c):
    c.build(servers=3, relays=2, hosts=2, via={"h1": ["r1"], "h2": ["r2"]})
    for h in c.hosts:
        c.service("web-" + h, require={"host": h})
    a = int(now()) + 25
    for h in c.hosts:  # one task ends on each host in each of six seconds
        c.put(
            "work-" + h,
            command=["/bin/sh", "-c", f"sleep $(( {a + 4} + TAILBOUND_TASK_INDEX - $(date +%s) - 1 )); sleep $(date +%N | awk '{{print 1.4 - $1 / 1e9}}')"],
            tasks=6,
            cpu=0.01,
            memory="16MiB",
            require={"host": h},
        )
    need(lambda: all(c.read("s2", "/v1/jobs/work-" + h)["counts"]["running"] == 6 for h in c.hosts), 20, "the batch tasks")
    sleep(max(0, a - now()))
    c.cut("r1", ["s2", "s3"])
    c.cut("r2", ["s1"])
    sleep(13)
    c.cut("h1", ["r1"])
    sleep(3)
    c.cut("h2", ["r2"])
    b = int(now())
    c.heal("r1")
    c.heal("r2")
    sleep(50 if CONTROL else 650)
    c.heal("h1")
    c.heal("h2")
    sleep(70)
    if any(c.read("s2", "/v1/jobs/work-" + h)["counts"]["succeeded"] != 6 for h in c.hosts):
        raise Unjudged("the batch jobs did not finish")
    found = {s: c.read(s, f"/v1/report?from={a}&to={b}")["batch"]["finished_tasks"] for s in c.servers}
    say("12 batch tasks finished in the split; the reports have", found)
    return set(found.values()) != {12}


main(case, 1000)
