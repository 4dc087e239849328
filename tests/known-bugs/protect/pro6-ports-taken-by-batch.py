"""PRO-6. Every batch task is given a PORT, and none is kept for committed work. With `--ports` of 16 ports and a batch array
of light tasks, the new replica of an accepted deploy finds no port, so a good version fails and is rolled back.
`--fixed` shows the other form: a new promise with a fixed port that a batch task happens to hold as its PORT (default range).
The control has 4 batch tasks, or another port."""

import sys
import time

from lib import CONTROL, SERVER, apply, job, must, port_of, run, running, say, start, tb, until

WEB = {"name": "web", "command": ["python3", "-c", SERVER], "promise": "p99 under 200 ms at 20 requests per second", "cpu": 0.25, "memory": "64MiB"}


def case():
    fixed = "--fixed" in sys.argv
    start(cpus=4, agent=["--drain-delay=1s"] + ([] if fixed else ["--ports=20000-20015"]))
    if not fixed:
        apply(WEB)
    count = 1 if fixed else 4 if CONTROL else 30
    apply({"name": "work", "command": ["sleep", "9999"], "tasks": count, "cpu": 0.05, "memory": "16MiB"}, False)
    until(lambda: len(running("work")) >= min(count, 14), 40, "the batch tasks")
    time.sleep(2)
    old = [] if fixed else [running("web")[0]["id"]]
    if fixed:
        print(apply({**WEB, "ports": {"db": port_of(running("work")[0]) + CONTROL}}, False))
    else:
        print(must("restart", "web"))
    at = time.time()
    back = until(lambda: [t for t in running("web") if t["id"] not in old and t["ready"]], 60)
    print(tb("status", "web")[1])
    say("batch:", job("work")["counts"])
    if back:
        return False, "the new replica was ready after %.0f s" % (time.time() - at)
    return True, "after 60 s the accepted replica has not started, and %d batch tasks keep their ports" % len(running("work"))


run(case)
