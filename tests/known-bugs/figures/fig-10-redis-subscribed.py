"""A Redis connection subscribes and unsubscribes once, as a pooled one that was borrowed for pub/sub. After that each of its commands takes 200 ms, against a target of 50 ms.
A second connection to the same Redis sends 20 quick GETs between them. Control: it never subscribed. Needs redis-server, and `pip install redis`."""

import shutil
import time

import redis
from lib import CONTROL, figures, main, next_second, runs, serve, start, state, verdict

BUSY = "local t = redis.call('TIME'); local e = t[1] * 1e6 + t[2] + 2e5; repeat t = redis.call('TIME') until t[1] * 1e6 + t[2] > e; return 1"


def case():
    start()
    host, port = serve("cache", [shutil.which("redis-server"), "--port", "${PORT}", "--save", ""], "p99 under 50 ms at 20 rps")
    quick, c = redis.Redis(host, port, protocol=2), redis.Connection(host=host, port=port, protocol=2)
    quick.get("k")

    def ask(*words):
        c.send_command(*words)
        return c.read_response()

    ask("PING")
    if not CONTROL:
        ask("SUBSCRIBE", "news")
        ask("UNSUBSCRIBE", "news")
    since, states = next_second(), []
    for _ in range(40):
        ask("EVAL", BUSY, 0)
        for _ in range(20):
            quick.get("k")
            time.sleep(0.035)
        states.append(state("cache"))
    told = figures("cache", since)
    print("/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("cache", since))
    return told["count"] == 840 and told["over"] >= 40, "client 840 commands, 40 late; Tailbound %d, %d late, at coverage %s" % (
        told["count"],
        told["over"],
        told["coverage"],
    )


main(case)
