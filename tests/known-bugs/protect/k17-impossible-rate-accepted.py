"""One worker waits 20 ms for each request, so a replica serves under 50 a second. After light traffic, a promise of 300 is accepted
for the same program. Control: it has been overloaded once."""

import time

from lib import CONTROL, SERVER, apply, load, run, start, tb


def case():
    start(cpus=2)
    web = {"name": "web", "command": ["python3", "-c", SERVER, "one"], "env": {"MS": "20"}, "cpu": 0.25, "memory": "64MiB"}
    apply(web | {"promise": "p99 under 400 ms at 30 requests per second"})
    load("web", 20, 20).wait()
    if CONTROL:
        load("web", 70, 25).wait()
        time.sleep(5)
    print(tb("capacity", "web")[1])
    code, said = tb("apply", "-", job=web | {"promise": "p99 under 400 ms at 300 requests per second"})
    return code == 0, said


run(case)
