"""FLT-11: the leader keeps a copy of a job's secrets for each task. One job within the limits takes it past its 2 GiB. Needs 7 GB."""

from lib import CONTROL, main, need, now, say, sleep


def case(c):
    c.build(servers=1, relays=1, hosts=0)
    c.hollow(100)
    for i in range(4):
        need(lambda: c.call("s1", "PUT", f"/v1/secrets/bundle{i}", {"value": "x" * 65_000})[0] == 200, 5, "a secret")
    before, peak, stale, end = c.mib("s1"), 0, 0, now() + 30
    c.put(
        "web",
        command=["web"],
        promise="p99 under 100 ms at 100000 rps",
        replicas=10_000,
        secrets={f"BUNDLE{i}": f"bundle{i}" for i in range(0 if CONTROL else 4)},
        env={"CONFIG": "x" * 65_000},
    )
    while now() < end:
        peak, stale = max(peak, c.mib("s1")), max(stale, sum(age > 3000 for age in c.ages().values()))
        sleep(0.2)
    say(
        f"{c.read('s1', '/v1/jobs/web?limit=1')['ready']} replicas on 100 hosts; the server had {before} MiB, then at most {peak}, and keeps {c.mib('s1')}; at most {stale} hosts were stale"
    )
    return peak > 2048


main(case)
