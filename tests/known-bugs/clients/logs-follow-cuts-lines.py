"""`logs --follow` cuts lines in two when the program's output is block-buffered, as it is by default on a pipe.
--control: the program flushes each line."""

import time

from lib import BIN, CONTROL, api, cluster, log, main, must, path, spawn, until

PERL = '$| = @ARGV; for $n (0..1199) { printf qq({"n": %d, "message": "%070d"}\\n), $n, $n; select(undef, undef, undef, 0.01) }'


def case():
    cluster(1, 1, 1)
    must("run", "-", job={"name": "etl", "tasks": 1, "cpu": 0.1, "memory": "64MiB", "command": ["/usr/bin/perl", "-e", PERL] + ["flush"] * CONTROL})
    until(lambda: api("/v1/jobs/etl")["counts"]["running"], 20, "the task")
    spawn([BIN, "logs", "etl", "--task", "1", "--follow", "--all"], "follow")
    must("wait", "etl")
    time.sleep(2)
    followed, kept = open(path("follow.out")).read().splitlines(), must("logs", "etl", "--task", "1", "--all").splitlines()
    torn = [line for line in followed if line not in kept]
    for line in torn[:2]:
        log(line)
    return torn, "the log has %d lines; --follow printed %d, of which %d are pieces" % (len(kept), len(followed), len(torn))


main(case)
