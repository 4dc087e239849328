"""PRO-18. The agent keeps a file open for each process of best-effort work. With a hard limit of 4,096 open files (the kernel's default),
one batch task of 4,200 processes, a quarter of its default `max_processes`, leaves the agent none. A healthy promised service then
fails its checks, loses its endpoint and is restarted. The control has the same task, and a limit of 16,384."""

import resource
import time

from lib import CONTROL, CannotJudge, api, apply, get, gone, node, port_of, run, running, start, tb


def case():
    limit = 16384 if CONTROL else 4096
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    start(cpus=4, memory="4GiB")
    apply(
        {
            "name": "web",
            "command": ["tailbound", "lab", "service"],
            "promise": "p99 under 200 ms at 50 requests per second",
            "cpu": 0.25,
            "memory": "64MiB",
            "ready": {"http": "/ready"},
            "live": {"http": "/ready", "interval": "2s"},
        }
    )
    task = running("web")[0]
    time.sleep(3)
    apply({"name": "work", "command": ["sh", "-c", "for n in $(seq 4200); do sleep 999 & done; echo started; wait"], "tasks": 1, "memory": "3GiB"}, False)
    unlisted = 0
    for _ in range(45):
        time.sleep(1)
        unlisted += not api("/v1/jobs/web/endpoints")["endpoints"]
    print(tb("events")[1])
    print(*open(node("host-1")["log"]).readlines()[-4:], sep="")
    alive = not gone(task["pid"]) and get(port_of(task))[0] == 200
    if not unlisted and "started" not in tb("logs", "work")[1]:
        raise CannotJudge("the batch task did not start its processes")
    return unlisted > 0 or not alive, "the service had no endpoint in %d of 45 s, and its first process %s" % (
        unlisted,
        "still answers" if alive else "was ended",
    )


run(case)
