"""PRO-5. A batch task with a long `stop_timeout` is saving its work, because a new job `big` needs its memory. A promised
stop-first service on that host, which has its own room and needs no more, is restarted meanwhile. Its old replica is stopped
and the new one does not start until the batch task has gone. The control leaves `big` out."""

import time

from lib import CONTROL, SERVER, api, apply, must, run, running, start, tb, until


def case():
    start(cpus=4, memory="1GiB", agent=["--drain-delay=1s"])
    apply(
        {
            "name": "web",
            "command": ["python3", "-c", SERVER],
            "promise": "p99 under 200 ms at 20 requests per second",
            "cpu": 0.25,
            "memory": "64MiB",
            "replace": "stop-first",
        }
    )
    saver = "import signal, time\nsignal.signal(signal.SIGTERM, lambda *a: (time.sleep(3000), exit()))\ntime.sleep(9999)"
    apply({"name": "work", "command": ["python3", "-c", saver], "tasks": 1, "memory": "600MiB", "stop_timeout": "1h"}, False)
    until(lambda: running("work"), 20, "the batch task")
    time.sleep(2)
    if not CONTROL:
        print(apply({"name": "big", "class": "reserved", "command": ["sleep", "9999"], "cpu": 0.1, "memory": "600MiB"}, False))
    old = running("web")[0]["id"]
    print(must("restart", "web"))
    at = time.time()
    back = until(lambda: [t for t in running("web") if t["id"] != old and t["ready"]], 90)
    print(tb("status", "web")[1])
    print(tb("why", "web")[1])
    if back:
        return False, "the service was back after %.0f s" % (time.time() - at)
    return True, "90 s after its restart the service has %d endpoints; its 64 MiB and the batch task's 600 fit the host's 1,024" % len(
        api("/v1/jobs/web/endpoints")["endpoints"]
    )


run(case)
