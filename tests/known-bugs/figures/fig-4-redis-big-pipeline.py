"""redis-py sends one pipeline of 100,000 GETs to a real Redis, three times. All are answered, and none is an error. The target is 5 s, which all meet.
Control: the same commands in pipelines of 1,000. Needs redis-server, and `pip install redis`."""

import shutil
import time

import redis
from lib import CONTROL, CannotJudge, figures, main, next_second, serve, start, state, verdict


def case():
    start()
    host, port = serve("cache", [shutil.which("redis-server"), "--port", "${PORT}", "--save", ""], "p99 under 5 s at 100k rps")
    r = redis.Redis(host, port, protocol=2)
    r.set("k", "v" * 20)
    p = r.pipeline(transaction=False)
    for _ in range(1000):
        p.get("k")
    p.execute()
    time.sleep(7)
    since, size, good, worst = next_second(), 1000 if CONTROL else 100000, 0, 0
    for _ in range(300000 // size):
        for _ in range(size):
            p.get("k")
        t = time.time()
        good += sum(v == b"v" * 20 for v in p.execute())
        worst = max(worst, time.time() - t)
    now = state("cache")
    told = figures("cache", since)
    print("client: %d good answers, slowest pipeline %.2f s" % (good, worst), "\n/latency:", told, "\nstate:", now, "\nreport:", verdict("cache", since))
    if good != 300000:
        raise CannotJudge("the client saw errors")
    return told["errors"] == 0, "errors: client 0, Tailbound %d of %d at coverage %s" % (told["errors"], told["count"], told["coverage"])


main(case)
