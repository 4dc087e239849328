"""A batch job has succeeded, and is then stopped. While its record is kept, `apply` of the same file must not run it again.
--control: it is not stopped."""

import time

from hostlib import CONTROL, main, read, say, shell_job


def case(c):
    c.up("h1")
    job = shell_job("payout", f"echo paid >> {c.out}/payments", tasks=1)
    c.apply(job)
    if not CONTROL:
        c.must("stop", "payout", "--wait", show=True)
    c.tb("apply", "-", "--wait", job=job, show=True)
    time.sleep(2)
    say("runs:", runs := len(read(c.out + "/payments").split()))
    return runs > 1


main(case)
