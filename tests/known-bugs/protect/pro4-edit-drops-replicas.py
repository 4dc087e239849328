"""PRO-4. The scheduler has added replicas to keep a promise. An edit that asks for no fewer (EDIT = max_replicas, cpu
or rate) stops them at once, and the promise breaks. The control's edit is to `spread`."""

import json
import os
import time

from lib import CONTROL, SERVER, S, apply, job, load, run, say, start, tb, until

WEB = {
    "name": "web",
    "command": ["python3", "-c", SERVER, "one"],
    "env": {"MS": "20"},
    "replicas": 1,
    "max_replicas": 6,
    "promise": "p99 under 400 ms at 130 requests per second",
    "cpu": 0.25,
    "memory": "64MiB",
}
EDITS = {"max_replicas": {"max_replicas": 8}, "cpu": {"cpu": 0.3}, "rate": {"promise": "p99 under 400 ms at 129 requests per second"}}


def case():
    start(hosts=1, cpus=4)
    apply(WEB)
    load("web", 20, 12).wait()
    out = open(S["tmp"] + "/load", "w+")
    load("web", 130, 900, "--target", "400ms", out=out)

    def show():
        j = job("web")
        line = (j["wanted"], j["ready"], j["promise_state"])
        if line != S.get("line"):
            say("wanted %d, ready %d, %s:" % line, j["promise_reason"][:110])
            S["line"] = line
        return j

    def settled():
        j = show()
        if j["promise_state"] != "holding" or j["ready"] < 2:
            S["since"] = time.time()
        return time.time() - S.setdefault("since", time.time()) > 10 and j["ready"]

    before = until(settled, 240, "the service to grow and hold", 0.5)
    edit = {"spread": "zone"} if CONTROL else EDITS[os.environ.get("EDIT", "max_replicas")]
    print(tb("plan", "-", job={**WEB, **edit})[1])
    print(apply({**WEB, **edit}, False))
    lines, fewest, states = len(open(out.name).readlines()), before, set()
    for _ in range(60):
        j = show()
        fewest = min(fewest, j["ready"])
        states.add(j["promise_state"])
        time.sleep(0.5)
    seconds = [json.loads(line) for line in open(out.name).readlines()[lines:]]
    late, sent = sum(s["late"] for s in seconds), sum(s["count"] for s in seconds)
    return (
        fewest < before,
        "%d replicas held the promise; after the edit %s there were %d, its states were %s, and %d of the client's next %d requests were late"
        % (before, edit, fewest, sorted(states), late, sent),
    )


run(case)
