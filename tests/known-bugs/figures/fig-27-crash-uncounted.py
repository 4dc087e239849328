"""A Node.js service answers in 80 ms, against a target of 200 ms, at 100 requests a second. Its process is killed with SIGKILL every 12 s, as by the OOM killer or a segfault.
The host has one other service. The client sends only while the task is a published endpoint, so requests in flight are reset, and a few more are refused.
`fixed`: the client keeps to the task's address, as it would to a fixed port.
Control: at the same moments the process drops all its connections, and lives on. Needs node."""

import collections
import http.client
import os
import shutil
import signal
import threading
import time

from lib import ARGS, CONTROL, CannotJudge, api, figures, load, main, next_second, runs, serve, start, verdict

JS = """const s = require('http').createServer((q, r) => setTimeout(() => r.end('' + process.pid), 80)).listen(process.env.PORT);
process.on('SIGUSR2', () => s.closeAllConnections())"""


def case():
    start()
    serve("other", [shutil.which("node"), "-e", JS], "p99 under 200 ms at 1 rps")
    web = serve("web", [shutil.which("node"), "-e", JS], "p99.9 under 200 ms at 100 rps")
    published, pid, ends, stop = [True], [0], collections.Counter(), threading.Event()

    def get(i):
        if not published[0] and "fixed" not in ARGS:
            return
        c = http.client.HTTPConnection(*web, timeout=3)
        try:
            c.request("GET", "/")
            pid[0] = int(c.getresponse().read())
            ends["good"] += 1
        except ConnectionRefusedError:
            ends["refused"] += 1
        except (OSError, http.client.HTTPException):
            ends["reset"] += 1
        c.close()

    def discover():
        while not stop.wait(0.1):
            published[0] = bool(api("/v1/jobs/web/endpoints")["endpoints"])

    def crash():
        for _ in range(4):
            time.sleep(12)
            os.kill(pid[0], signal.SIGUSR2 if CONTROL else signal.SIGKILL)

    for f in discover, crash:
        threading.Thread(target=f, daemon=True).start()
    since = next_second()
    _, states = load(get, 100, 58, "web")
    stop.set()
    told = figures("web", since)
    print("client:", dict(ends), "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if ends["reset"] < 16:
        raise CannotJudge("too few were in flight")
    return told["errors"] >= 0.9 * (ends["reset"] + ends["refused"]), "the client had %d reset and %d refused; Tailbound has %d failed, at coverage %.3f" % (
        ends["reset"],
        ends["refused"],
        told["errors"],
        told["coverage"],
    )


main(case)
