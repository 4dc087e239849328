"""A job computes first, so its saved speed has no bytes. In a breach it starts to send (catching up on 2 s at most) just as the agent
begins to die every 2 s. Each new holder lets its backlog through. The control's job has been sending all along."""

import os
import signal
import time

from floor import lumps, now, rate, sender, serve
from lib import CONTROL, main, say

WORK = """
while not os.path.exists(sys.argv[1]): sum(range(50000)); time.sleep(0.02)
last = now()
while True:
    time.sleep(0.02); at = now(); put(2e5 * min(at - last, 2)); last = at
"""


def case(c):
    shared, answers = serve(c)
    if CONTROL:
        (shared / "go").touch()
    got = sender(c, "work", WORK, shared / "go")
    time.sleep(10)
    (shared / "slow").touch()
    time.sleep(7)
    began = now()
    (shared / "go").touch()
    for _ in range(6):
        c.stop("h1", how=signal.SIGKILL)
        time.sleep(1)
        c.start("h1")
        time.sleep(float(os.environ.get("LIFE", 1)))
    end = now()
    kept = rate(got, began, end) / 2e5
    say(f"kept {kept:.0%} of {end - began:.0f} s;", lumps(got, began, end, 2e5))
    if kept > 0.5:
        return f"the job kept {kept:.0%} of its rate"


main(case)
