"""Known as K18. `why` of a finished batch job lists a throttle that ended before the job reached the host.
--control: the job is submitted after the throttle."""

import time

from lib import CONTROL, CannotJudge, api, cluster, endpoints, load, main, must, until, web


def case():
    cluster(1, 1, 1, "--agent-arg=--memory=1GiB")
    must("apply", "-", "--wait", job=web("shop", {"DELAY": "0.05"}, promise="p99 under 10 ms at 50 rps"))
    must("run", "-", job={"name": "first", "tasks": 1, "cpu": 0.1, "memory": "700MiB", "command": ["/bin/sh", "-c", "while :; do sleep 0.01; done"]})
    until(lambda: api("/v1/jobs/first")["counts"]["running"], 30, "the first job")
    second = {"name": "second", "tasks": 1, "cpu": 0.1, "memory": "700MiB", "command": ["/bin/true"]}
    if not CONTROL:
        must("run", "-", job=second)
    address = endpoints("shop")[0]["address"]
    traffic = [load(lambda: address, 50) for _ in range(3)]
    kinds = lambda: [event["kind"] for event in api("/v1/events")["events"]]
    until(lambda: "throttled" in kinds(), 40, "a throttle")
    for it in traffic:
        it.set()
    must("stop", "shop", "--wait")
    time.sleep(5)
    if not CONTROL and api("/v1/jobs/second")["counts"]["queued"] != 1:
        raise CannotJudge("the second job should still be queued")
    must("stop", "first", "--wait")
    if CONTROL:
        must("run", "-", job=second)
    must("wait", "second", "--timeout", "60s")
    print(must("why", "second"))
    told = [event["kind"] for event in api("/v1/jobs/second/why")["events"] if event["kind"] in ("throttled", "restored", "not_batch")]
    return told, "`why second` lists %s" % told


main(case)
