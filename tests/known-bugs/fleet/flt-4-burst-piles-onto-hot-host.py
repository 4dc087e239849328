"""FLT-4: on a host that a reserved task makes hot, new reserved placements use up no measured room, so a burst piles onto it."""

import os

from lib import CONTROL, SERVICE, Load, main, need, now, say, sleep

SPIN = ["/bin/sh", "-c", "while :; do :; done"]


def case(c):
    c.build(servers=1, relays=1, hosts=1, memory="4GiB", extra=["--cpus", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))])
    if CONTROL:
        source = "import threading\ndef spin():\n    while True: pass\nthreading.Thread(target=spin).start()\n" + SERVICE
        Load(c.service("hog", source=source, cpu=0.1, promise="p99 under 2 s at 10 rps"), rate=10)
    else:
        c.put("hog", command=SPIN, cpu=0.1, **{"class": "reserved"})
    job = dict(command=SPIN, cpu=0.05, memory="8MiB", **{"class": "reserved"})

    def room():
        refusal = c.call("s1", "POST", "/v1/jobs/all/plan", job | dict(replicas=100))[1]["refusal"]
        return int(refusal["message"].split()[0]), refusal["message"]

    need(lambda: room()[0] <= 24, 40, "the hog to be measured at 0.8 cores")
    sleep(4)
    fits, why = room()
    say("before the burst:", why)
    began = now()
    answers = c.many("s1", [("PUT", f"/v1/jobs/job{i}", job) for i in range(60)], 4)
    taken = sum(status == 200 for status, _ in answers)
    say(f"60 jobs of one such replica in {now() - began:.2f} s: {taken} accepted, where {fits} fit")
    return taken > fits + 6


main(case)
