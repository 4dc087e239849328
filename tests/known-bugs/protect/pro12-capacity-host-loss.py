"""PRO-12. `capacity` must allow for the loss of any one host. Three replicas run on three hosts; one host dies, and its replica is
replaced beside another. With two of the three on one host, only one is sure to serve, but `capacity` still counts two.
The control also runs `host forget`, which changes nothing about where the replicas are.
`--labels` shows the other form: the advice on replicas assumes hosts that `require` rules out. Its control has no such hosts."""

import collections
import signal
import sys
import time

from lib import CONTROL, SERVER, api, apply, job, load, must, run, running, say, start, stop_node, tb, until

WEB = {
    "name": "web",
    "command": ["python3", "-c", SERVER, "one"],
    "env": {"MS": "10"},
    "replicas": 3,
    "promise": "p99 under 400 ms at 60 requests per second",
    "cpu": 0.25,
    "memory": "64MiB",
}


def capacity(query=""):
    found = api("/v1/jobs/web/capacity" + query)
    say({k: v for k, v in found.items() if k not in ("curve", "points", "measured")})
    return found


def spread():
    return collections.Counter(t["host"] for t in running("web") if t["ready"] and t["host"] != "host-3")


def lost_host():
    start(hosts=3, cpus=2)
    apply(WEB)
    load("web", 60)
    until(lambda: job("web")["promise_state"] == "holding", 90, "holding")
    capacity()
    stop_node("host-3", signal.SIGKILL)
    until(lambda: sum(spread().values()) == 3, 90, "a replacement")
    if CONTROL:
        must("host", "forget", "host-3")
    time.sleep(10)
    found, left = capacity(), 3 - max(spread().values())
    print(tb("capacity", "web")[1].split("\n\n")[0])
    return found["serving"] > left, "the replicas are %s, so a lost host may leave %d; capacity counts on %d" % (dict(spread()), left, found["serving"])


def labels():
    start(hosts=2, cpus=3, agent=["--label=disk=ssd"], hollow=0 if CONTROL else 8)
    apply({**WEB, "replicas": 2, "require": {"disk": "ssd"}})
    load("web", 60)
    until(lambda: job("web")["promise_state"] == "holding", 90, "holding")
    time.sleep(15)
    rate = int(capacity()["rate"]["low"] / 2 * 3.6)
    print(tb("capacity", "web", "--rate", str(rate))[1].split("\n\n")[0])
    advised = capacity("?rate=%d" % rate)["needed"]["enough"]
    must("scale", "web", str(advised), "--wait")
    serving = capacity()["serving"]
    return serving < 4, "%d a second need 4 serving replicas; it advised %d, which are %s, so a lost host leaves %d" % (rate, advised, dict(spread()), serving)


run(labels if "--labels" in sys.argv else lost_host)
