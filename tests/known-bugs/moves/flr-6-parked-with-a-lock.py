"""A job takes a lock file, sends what has fallen due (100 kB a second) and lets go. A service needs that lock, and has one hiccup of 2.5 s.
The floor parks the job with the lock, so the breach and the floor never end. The control's job takes another lock. With `--steady` the job does not catch up.
`--restart` has one graceful restart of the agent in place of the hiccup."""

import sys
import time

from floor import lumps, now, sender, serve, throttle
from lib import CONTROL, main, say, until

WORK = """
lock, most, last = sys.argv[1], float(sys.argv[2]), now()
while True:
    os.mkdir(lock); at = now(); put(1e5 * min(at - last, most)); last = at
    time.sleep(0.03); os.rmdir(lock); time.sleep(0.004)
"""


def case(c):
    shared, answers = serve(c)
    got = sender(c, "work", WORK, shared / ("other" if CONTROL else "lock"), 0.04 if "--steady" in sys.argv else 1e9)
    time.sleep(15)
    until(lambda: all(ok and took < 0.5 for at, ok, took in answers[-80:]), 40, "8 s without a late request")
    began = now()
    if "--restart" in sys.argv:
        c.stop("h1")
        c.start("h1")
    else:
        (shared / "slow").touch()
        time.sleep(2.5)
        (shared / "slow").unlink()
    time.sleep(75)
    end = now()
    good = sorted([began, end] + [at + took for at, ok, took in answers if ok and at > began])
    late = max([at for at, ok, took in answers if not ok or took > 0.5] + [began]) - began
    wait = max(b - a for a, b in zip(good, good[1:]))
    say(f"{len(good) - 2} answers; none for {wait:.1f} s; last bad request at {late:.0f} s; throttle {throttle(c)}; work", lumps(got, began, end, 1e5)[:200])
    if end - good[-2] > 40 or wait > 55:
        return f"the service gave no answer for {wait:.0f} s, while the job was frozen with its lock"


main(case)
