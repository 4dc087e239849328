"""FLT-9: the CPU that a guaranteed task uses while it has no requests is unseen by admission, so a full host looks idle."""

import os

from lib import CONTROL, SERVICE, Load, Unjudged, main, say, sleep


def case(c):
    cpus = sorted(os.sched_getaffinity(0))
    c.build(servers=1, relays=1, hosts=2, extra={"h1": ["--cpus", cpus[-1]], "h2": ["--cpus", cpus[-2]]})
    flag, loads = c.root / "reindex", []
    background = f"import os, time\nif not os.fork():\n    while not os.path.exists('{flag}'): time.sleep(0.1)\n    while True: pass\n"
    kind = {"promise": None, "class": "reserved"} if CONTROL else {}
    for name, host, source in (("search", "h1", background + SERVICE), ("web", "h2", SERVICE)):
        loads.append(Load(c.service(name, source=source, cpu=0.1, require={"host": host}, **kind), rate=20))
    sleep(20)
    for load in loads:
        load.on = False
    sleep(3)
    flag.touch()
    sleep(30)
    use = {h: (v["usage"]["committed_cpu"], v["budget"]["cpu"]) for h in c.hosts for v in [c.read("s1", f"/v1/hosts/{h}")]}
    if use["h1"][0] < 0.7:
        raise Unjudged(f"h1 is not hot: {use}")
    job = dict(command=["/bin/sleep", "99"], promise="p99 under 100 ms at 5 rps", cpu=0.4, memory="8MiB")
    answers = c.many("s1", [("PUT", f"/v1/jobs/job{i}", job) for i in range(4)], 2)
    placed = [(p["host"], p["measurement_age_ms"]) for _, body in answers for p in body.get("placements", [])]
    say(f"(cores in use, budget) for 30 s: {use}; four promises of 0.4 cores went to {placed}")
    return any(host == "h1" for host, _ in placed)


main(case)
