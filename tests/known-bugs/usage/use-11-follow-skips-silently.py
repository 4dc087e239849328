"""`logs --follow` of a task that prints 29 MB in a burst. The reader falls behind the 10 MiB that are kept. It must say that it skipped some,
and must print no line that the task never wrote. --control: 5 MB."""

import re
import time

from lib import CONTROL, PYTHON, CannotJudge, cluster, main, must, tb

LINES = 50000 if CONTROL else 300000
APP = """
import sys, time
time.sleep(3)
for i in range(LINES): print("%06d" % i, "%06d" % i * 15)
sys.stdout.flush(); time.sleep(999)
""".replace("LINES", str(LINES))


def case():
    cluster()
    must("apply", "-", job={"name": "shop", "class": "reserved", "cpu": 0.3, "command": [PYTHON, "-c", APP]})
    time.sleep(1)
    _, out, err = tb("logs", "shop", "--follow", "--task", "1", timeout=25)
    lines = out.splitlines()
    if not lines or not lines[-1].startswith("%06d" % (LINES - 1)):
        raise CannotJudge("it did not reach the end: " + err)
    false = [line for line in lines if not re.fullmatch(r"(\d{6}) \1{15}", line)]
    return bool(false) or len(lines) < LINES and not err, "%d of %d lines, %d of them never written, such as %s; warnings: %r" % (
        len(lines),
        LINES,
        len(false),
        false[:1],
        err,
    )


main(case)
