"""A scheduled job's task fails. Its log must be readable for an hour. This takes 11 minutes. --control: it is read after 9 minutes."""

import os
import time

from hostlib import CONTROL, main, say, sh, shell_job

os.environ["CASE_LIMIT"] = "800"


def case(c):
    c.up("h1")
    job = shell_job("nightly", "echo the-reason; exit 3", tasks=1, schedule="0 0 1 1 *")
    c.must("apply", "-", job=job)
    c.tb("run", "-", "--wait", job=job)
    task = c.job("nightly")["tasks"][0]["id"]
    time.sleep(540 if CONTROL else 615)
    c.apply(shell_job("other", "true", tasks=1))
    say("on the host:", sh("grep", "-rl", "the-reason", *__import__("glob").glob(c.root + "/h1/tasks/*/private/logs")).stdout.strip())
    return "the-reason" not in c.tb("logs", "nightly", show=True)[1] + c.tb("logs", "nightly", "--task", task, show=True)[1]


main(case)
