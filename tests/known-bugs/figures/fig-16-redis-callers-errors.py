"""Redis commands that fail through the caller's fault alone, 20 of each: a missing key, a missing group, a bad index, a bad expiry, a field that is no number.
Control: errors of the same kind that the product lists (WRONGTYPE and a syntax error). Needs redis-server, and `pip install redis`."""

import shutil
import time

import redis
from lib import CONTROL, figures, main, next_second, serve, start, state


def case():
    start()
    host, port = serve("cache", [shutil.which("redis-server"), "--port", "${PORT}", "--save", ""], "p99 under 50 ms at 20 rps")
    r = redis.Redis(host, port, protocol=2)
    r.rpush("list", "a")
    r.hset("hash", "f", "a")
    time.sleep(1)
    commands = (
        ["GET list", "SET k v NONSENSE"]
        if CONTROL
        else ["RENAME absent other", "XINFO GROUPS absent", "XREADGROUP GROUP g c STREAMS absent >", "LSET list 9 x", "SET k v EX 0", "HINCRBY hash f 1"]
    )
    since, errors = next_second(), set()
    for words in commands * 20:
        try:
            r.execute_command(*words.split())
        except redis.ResponseError as e:
            errors.add(str(e)[:40])
        time.sleep(0.05)
    now = state("cache")
    told = figures("cache", since)
    print(errors, "\n/latency:", told, "\nstate:", now)
    return told["errors"] == 0, "Tailbound has %d of %d as the service's failures" % (told["errors"], told["count"])


main(case)
