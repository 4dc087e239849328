"""K13. The agent and the keeper are killed, and a batch task exits with 0 before the next agent starts. It must not run again,
its last output must be kept, and one that exits with 1 must still fail.
--control: only the agent is killed."""

import os
import signal
import time

from hostlib import CONTROL, NoVerdict, main, read, say, shell_job, until


def case(c):
    c.up("h1")
    c.must("run", "-", job=shell_job("once", f"echo began >> {c.out}/runs; sleep 3; echo last words; touch {c.out}/ended", tasks=1))
    c.must("run", "-", job=shell_job("bad", f"touch {c.out}/bad; sleep 3; exit 1", tasks=1, retries=0))
    until(lambda: read(c.out + "/runs") and os.path.exists(c.out + "/bad"), 20, "the task")
    time.sleep(0.5)
    keeper = c.keeper("h1")
    c.processes["h1"].send_signal(signal.SIGSTOP)
    if not CONTROL:
        os.kill(keeper, signal.SIGKILL)  # first, or it may die with the task frozen
    c.kill("h1")
    if os.path.exists(c.out + "/ended"):
        raise NoVerdict("it ended before the kills")
    until(lambda: os.path.exists(c.out + "/ended"), 30, "its end")
    time.sleep(1.5)
    c.start_agent("h1")
    c.must("wait", "once", "--timeout", "60s", show=True)
    _, log = c.tb("logs", "once", show=True)
    bad, _ = c.tb("wait", "bad", "--timeout", "60s", show=True)
    say([(t["id"], t["state"], t.get("reason")) for t in c.job("once")["tasks"]])
    return len(read(c.out + "/runs").split()) > 1 or "last words" not in log or bad != 4


main(case)
