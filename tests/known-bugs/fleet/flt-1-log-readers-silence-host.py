"""FLT-1: reading a job's logs makes its healthy host look dead. `--readers N` sets how many read at once."""

import sys
import threading

from lib import CONTROL, Load, main, need, now, say, sleep

READERS = int(sys.argv[sys.argv.index("--readers") + 1]) if "--readers" in sys.argv else 4


def case(c):
    c.build(servers=1, relays=1, hosts=3, memory="4GiB")
    load = Load(c.service(replicas=3), rate=15)
    size = 100 if CONTROL else 100_000
    c.put(
        "talker",
        command=["/bin/sh", "-c", f"yes 'a line of output' | head -c {size}; exec sleep 900"],
        tasks=32,
        cpu=0.01,
        memory="16MiB",
        require={"host": "h1"},
    )
    need(lambda: sum(bool(log["text"]) for log in c.read("s1", "/v1/jobs/talker/logs")["logs"]) == 32, 60, "32 tasks with output")
    sleep(8)
    cursor, end, reads = c.read("s1", "/v1/events?last=1")["cursor"], now() + 45, []

    def read():
        while now() < end:
            logs = (c.get("s1", "/v1/jobs/talker/logs") or {}).get("logs", [])
            reads.append(sum(not log.get("error") for log in logs))
            sleep(0.5)

    for _ in range(READERS):
        threading.Thread(target=read, daemon=True).start()
    ages, listed, states, refusals = [], [], set(), []
    while now() < end:
        ages.append(c.ages()["h1"])
        listed.append("h1" in [e["host"] for e in c.read("s1", "/v1/jobs/web/endpoints")["endpoints"]])
        states.add(c.read("s1", "/v1/jobs/web")["promise_state"])
        _, body = c.call(
            "s1", "POST", "/v1/jobs/new/plan", dict(command=["sleep", "9"], cpu=0.05, memory="16MiB", require={"host": "h1"}, **{"class": "reserved"})
        )
        refusals += [body["refusal"]["message"]] if body.get("refusal") else []
        sleep(0.25)
    events = [
        (e["kind"], e.get("job"), e.get("host"))
        for e in c.events(after=cursor)
        if e["kind"] in ("host_lost", "host_returned", "reserved", "stopping", "evicted")
    ]
    say(
        f"{len(reads)} reads by {READERS} readers, {sum(n < 32 for n in reads)} with errors; web's clients: {sum(s != '200' for *_, s in load.done)} errors in {len(load.done)}"
    )
    say(
        f"h1's age: at most {max(ages)} ms, over 3 s in {sum(a > 3000 for a in ages)} of {len(ages)} looks; its endpoint was missing in {listed.count(False)}; web was {sorted(states)}"
    )
    say(f"{len(refusals)} plans refused", refusals[:1], "events:", events[:8])
    return False in listed or sum(a > 3000 for a in ages) > 3 or bool(events)


main(case)
