"""`run --wait` of a scheduled job exits with 0 although its run failed, if a scheduled time passes during that run.
--control: the schedule's time does not come."""

import os
import time

from lib import CONTROL, PYTHON, CannotJudge, cluster, log, main, must, path, tb

# The first attempt ever fails after UNTIL, and later ones succeed at once.
APP = """
import os, sys, time
try: os.mkdir(sys.argv[1] + "/first")
except FileExistsError: sys.exit(0)
time.sleep(float(sys.argv[2]) - time.time()); print("backup failed"); sys.exit(1)
"""


def case():
    cluster(1, 1, 1)
    marks = path("marks")
    os.mkdir(marks)
    os.chmod(marks, 0o777)
    due = (time.time() + 35) // 60 * 60 + 60
    at = time.gmtime(due + (7200 if CONTROL else 0))
    job = {
        "name": "backup",
        "tasks": 1,
        "cpu": 0.1,
        "memory": "64MiB",
        "schedule": "%d %d * * *" % (at.tm_min, at.tm_hour),
        "command": [PYTHON, "-c", APP, marks, str(due + 3)],
    }
    must("apply", "-", job=job)
    code, out, err = tb("run", "-", "--wait", job=job)
    log("run --wait exits with", code, "|", (out + err).strip().splitlines()[-1 if code else 1])
    events = must("events", "--job", "backup")
    print(events)
    print(must("status", "backup"))
    if "task_failed" not in events:
        raise CannotJudge("the run should have failed")
    return code != 4, "the run's only task failed, and `run --wait` exited with %s" % code


main(case)
