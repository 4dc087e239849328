"""`run --wait` must exit with 4 if its task failed. Here it fails, a scheduled time has passed meanwhile, and the next run succeeds.
--control: the schedule names no time during the run."""

import time

from hostlib import CONTROL, NoVerdict, main, say, shell_job, until


def case(c):
    c.up("h1")
    # The first run fails just after the next full minute. Later ones succeed.
    script = f"if mkdir {c.out}/first; then sleep $((63 - $(date +%-S))); echo failing; exit 7; fi; echo fine"
    job = shell_job("report", script, tasks=1, schedule="0 0 1 1 *" if CONTROL else "* * * * *")
    until(lambda: 30 < time.time() % 60 < 54, 60)
    c.must("apply", "-", job=job)
    code, _ = c.tb("run", "-", "--wait", job=job, show=True)
    tasks = c.job("report")["tasks"]
    say([(t["id"], t["state"], t.get("reason")) for t in tasks])
    if min(tasks, key=lambda t: t["id"])["state"] != "failed":
        raise NoVerdict("the first task did not fail")
    return code == 0


main(case)
