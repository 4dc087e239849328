"""XO-9: over a short period, `report` gives a team's best-effort cores as 0, or above what it can use.

One single-threaded batch task computes all the time, so it uses at most one core. The last 20 s are reported
every 5 s. A figure above 1.15, or of 0, is wrong, and a report that gives none is right.
`--control` asks for the whole run, once the task has been stopped.
"""

import re
import time

from lib import CONTROL, main, say


def cores(c, since):
    row = re.search(r"^pay\s.*\s([\d.]+)$", c.cli("report", "--since", since).stdout, re.MULTILINE)
    return row and float(row[1])


def case(c):
    c.up()
    c.cli("team", "set", "pay")
    c.web()
    c.apply(dict(name="sum", team="pay", tasks=1, command=["sh", "-c", "while :; do :; done"], cpu=0.5))
    time.sleep(25)
    figures = [cores(c, "20s") for _ in range(11) if not time.sleep(5)]
    if CONTROL:
        c.cli("stop", "pay/sum", "--wait")
        time.sleep(7)
        figures = [cores(c, "5m")]
        assert figures[0] is not None
    say(figures)
    if wrong := sorted({it for it in figures if it is not None and not 0 < it <= 1.15}):
        return f"a task that computed on one thread throughout was reported at {wrong} cores"


main(case, 130)
