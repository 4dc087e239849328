"""XS-7. The sum over a job's callers leaves out all but 128 of them.

300 promised services on eight hosts call `auth`, and together ask more than it promises. The sum that each is shown must be
the sum of their own figures, and their verdict `over_promise`. `--control` has 100 callers, which ask as much.
"""

import collections
import time

from cell import CONTROL, CannotJudge, each, main, say, service, until

CALLERS = 100 if CONTROL else 300


def case(c):
    c.up()
    c.add("w1", 8)
    c.settle()
    c.put("auth", service(3, promise="p99 under 25 ms at 5 rps"))
    names = [f"caller-{n}" for n in range(CALLERS)]
    # A hollow host's router reports one call a second.
    each(lambda name: c.put(name, service(1, cpu=0.1, memory="64MiB", promise="p99 under 25 ms at 10 rps", calls=["auth"])), names)

    def counted():
        jobs = each(lambda name: c.get(f"/v1/jobs/{name}"), names)
        return all(job.get("calls") and job["calls"][0]["rate"] is not None for job in jobs) and jobs

    until(counted, 90, "the calls to be counted", step=3)
    time.sleep(10)
    jobs = until(counted, 10, "the calls to be counted")
    links = [job["calls"][0] for job in jobs]
    asked, shown = sum(10 * link["calls_per_request"] for link in links), max(link["all_callers_rate"] for link in links)
    say(f"{CALLERS} callers ask {asked:.0f} requests a second of auth, which promises {links[0]['promised_rate']}")
    say(f"the last is told: {links[-1]['message']}")
    say(dict(collections.Counter((link["verdict"], job["promise_state"]) for link, job in zip(links, jobs))))
    if asked < 1.1 * links[0]["promised_rate"]:
        raise CannotJudge("the callers ask too little")
    if fits := sum(link["verdict"] == "fits" for link in links):
        return f"the sum over all callers reads {shown:.0f} for {asked:.0f}, and {fits} callers are told that it fits"


main(case)
