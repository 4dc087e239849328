"""Short batch tasks start all the time, while only the keeper is killed, about once a second. A task that it was launching does its work twice.
It is a race. Control: no kills."""

import contextlib
import os
import random
import signal
import time
from collections import Counter

from lib import CONTROL, main, say

TASKS = 3000


def case(c):
    c.up()
    (runs := c.root / "runs").touch()
    runs.chmod(0o666)

    def counts():
        return Counter(runs.read_text().split())

    def twice():
        return [index for index, count in counts().items() if count > 1]

    script = f"echo $TAILBOUND_TASK_INDEX >> {runs}; echo said"
    c.apply(dict(name="work", command=["/bin/sh", "-c", script], tasks=TASKS, cpu=0.02, memory="32MiB", retries=0))
    end, kills = time.time() + 50, 0
    while time.time() < end and not CONTROL and len(counts()) < TASKS and not twice():
        time.sleep(random.uniform(0.5, 1.5))
        for keeper in c.keepers():
            with contextlib.suppress(ProcessLookupError):
                os.kill(keeper, signal.SIGKILL)
                kills += 1
    say(kills, "kills")
    if not twice():
        c.cli("wait", "work", "--timeout", "120s", check=False, timeout=130)
    if again := twice():
        return f"tasks {', '.join(again)} ran twice"


main(case)
