"""FLT-2: once one host's jobs pass 64 MiB together, its agent's restart leaves it without an assignment for good, and keeps cutting its relay off from the leader."""

import signal

from lib import CONTROL, main, need, now, say, sleep

JOBS = 240 if CONTROL else 270


def case(c):
    c.build(servers=3, relays=2, hosts=1, memory="8GiB")
    c.hollow(20)
    for i in range(4):
        need(lambda: c.call("s1", "PUT", f"/v1/secrets/bundle{i}", {"value": "x" * 65_000})[0] == 200, 5, "a secret")
    job = dict(command=["/bin/sleep", "900"], cpu=0.001, memory="8MiB", secrets={f"BUNDLE{i}": f"bundle{i}" for i in range(4)}, require={"host": "h1"})
    for i in range(JOBS):
        c.put(f"job{i}", **job)
        sleep(0.03)
    need(lambda: c.read("s1", "/v1/cluster")["tasks"]["running"] == JOBS, 90, "the jobs")
    c.put("web", command=["web"], promise="p99 under 100 ms at 200 rps", replicas=2, require={"zone": "a"})
    sleep(5)
    cursor, leader = c.read("s1", "/v1/events?last=1")["cursor"], c.leader()
    say(f"{JOBS} jobs run on h1; restarting its agent in order")
    c.kill("h1", signal.SIGTERM)
    c.start("h1")
    sleep(5)
    end, looks = now() + 40, []
    while now() < end:
        ages = c.ages(leader)
        looks.append((ages.pop("h1"), sum(a > 3000 for a in ages.values())))
        sleep(0.5)
    say(f"h1 was stale in {sum(a > 3000 for a, _ in looks)} of {len(looks)} looks; other hosts that were stale, of 20: {[n for _, n in looks]}")
    stopped = c.call(leader, "DELETE", "/v1/jobs/job0")[0]
    sleep(15)
    say(
        f"15 s after a stop of job0 was answered {stopped}, its tasks are {[t['state'] for t in c.read(leader, '/v1/jobs/job0')['tasks']]}; the leader has {c.mib(leader)} MiB"
    )
    say("events:", [(e["kind"], e.get("host")) for e in c.events(after=cursor) if e["kind"].startswith("host_")][:12])
    say("logs that name the cause:", [n for n in c.nodes if "is over" in c.log(n)])
    return looks[-1][0] > 3000 or any(n for _, n in looks)


main(case)
