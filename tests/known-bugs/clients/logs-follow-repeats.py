"""`logs --follow` prints tasks' whole output a second time after a deploy, for a service of 20 replicas. --control: 8 replicas."""

import collections
import time

from lib import BIN, CONTROL, cluster, log, main, must, path, spawn


def case():
    cluster(1, 1, 1)
    job = {
        "name": "shop",
        "replicas": 8 if CONTROL else 20,
        "cpu": 0.01,
        "memory": "16MiB",
        "command": ["/bin/sh", "-c", "echo started $(cat /proc/sys/kernel/random/uuid); exec sleep 900"],
    }
    must("apply", "-", "--wait", job=job)
    spawn([BIN, "logs", "shop", "--follow"], "follow")
    time.sleep(2)
    for _ in range(2):
        must("restart", "shop", "--wait")
        time.sleep(9)
    lines = open(path("follow.out")).read().splitlines()
    twice = {line: count for line, count in collections.Counter(lines).items() if count > 1}
    for line in list(twice.items())[:3]:
        log(line)
    return twice, "%d lines were printed, and %d of them more than once" % (len(lines), len(twice))


main(case)
