"""The keeper hangs, a task prints its result and exits, and the keeper is killed. The log lacks the result. Control: the keeper goes on."""

import os
import signal
import time

from lib import CONTROL, main, until


def printed(c, word):
    return word in str(c.get("/v1/jobs/once/logs"))


def case(c):
    c.up()
    script = f"echo began; until [ -e {c.root}/go ]; do sleep 0.1; done; echo result"
    c.apply(dict(name="once", command=["/bin/sh", "-c", script], tasks=1, cpu=0.1, memory="64MiB"))
    until(lambda: printed(c, "began"), 20, "the task")
    [keeper] = c.keepers()
    os.kill(keeper, signal.SIGSTOP)
    (c.root / "go").touch()
    time.sleep(1)
    os.kill(keeper, signal.SIGCONT if CONTROL else signal.SIGKILL)
    c.cli("wait", "once", "--timeout", "40s")
    if not until(lambda: printed(c, "result"), 5):
        return "it succeeded, and its last output is gone"


main(case)
