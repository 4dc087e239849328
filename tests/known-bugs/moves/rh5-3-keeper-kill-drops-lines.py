"""RH5-3. A task prints numbered lines while its keeper is killed up to 100 times, and its log lacks some. It is a race. Control: no kills."""

import contextlib
import os
import signal
import time

from lib import CONTROL, CannotJudge, main, until

LINES = 300_000
PRINTER = f"""
import os, time
for i in range({LINES}):
    os.write(1, b"%d\\n" % i)
    if i % 20 == 0: time.sleep(0.001)
"""


def case(c):
    def has_ended():
        return c.get("/v1/jobs/count").get("state") == "succeeded"

    def logs():
        return sorted(c.root.glob("tasks/**/logs/1/[0-9]*"), key=lambda file: int(file.name))

    c.up()
    c.apply(dict(name="count", tasks=1, cpu=0.5, memory="64MiB", command=["/usr/bin/python3", "-c", PRINTER]))
    until(lambda: any(file.stat().st_size for file in logs()), 30, "the first line")
    kills = 0
    while not CONTROL and kills < 100 and not has_ended():
        for pid in c.keepers():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
                kills += 1
        time.sleep(0.2)
    until(has_ended, 90, "the task to end")
    time.sleep(2)
    kept = set("".join(file.read_text() for file in logs()).splitlines())
    if "0" not in kept:
        raise CannotJudge("the start of the log is gone")
    if gone := set(map(str, range(LINES))) - kept:
        return f"{len(gone)} of {LINES} lines are missing after {kills} kills"


main(case)
