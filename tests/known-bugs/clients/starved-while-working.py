"""`batch_starved_seconds` counts from when the job's queue began, though its tasks have been placed all along. So the first moment
at which a long job has none placed (here a drain) reads as a wait of its whole age. --control: the job has one task, queued by the drain."""

import time

from lib import CONTROL, api, call, cluster, log, main, must


def case():
    cluster(1, 1, 1, "--agent-arg=--memory=1GiB")
    must(
        "run",
        "-",
        job={"name": "render", "tasks": 1 if CONTROL else 1000, "cpu": 0.1, "memory": "300MiB", "command": ["/bin/sleep", "900" if CONTROL else "2"]},
    )
    time.sleep(40)
    log(api("/v1/jobs/render")["counts"])
    began = time.time()
    must("host", "drain", "host-1", "--wait")
    starved = float([line for line in call("/metrics")[1].splitlines() if line.startswith("tailbound_batch_starved_seconds")][0].split()[1])
    waited = time.time() - began
    return starved > waited + 5, "it has had nothing placed for at most %.1f s, and batch_starved_seconds is %.1f" % (waited, starved)


main(case)
