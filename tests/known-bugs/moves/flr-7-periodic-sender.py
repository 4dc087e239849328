"""Jobs that send what has piled up (100 kB a second) every 10 s, through a breach of 57 s. The control's jobs send every 0.5 s."""

import time

from floor import lumps, now, rate, sender, serve, throttle
from lib import CONTROL, main, say

WORK = """
every, most, last = float(sys.argv[1]), float(sys.argv[2]), now()
while True:
    time.sleep(every); at = now(); put(1e5 * min(at - last, most)); last = at
"""


def case(c):
    shared, answers = serve(c)
    jobs, every = {}, 0.5 if CONTROL else 10
    for n in range(3):
        jobs[f"all-due-{n}"] = sender(c, f"all-due-{n}", WORK, every, 1e9)
        jobs[f"fixed-{n}"] = sender(c, f"fixed-{n}", WORK, every, every)
        time.sleep(1.3)
    time.sleep(20)
    began = now()
    (shared / "slow").touch()
    seen = set()
    time.sleep(7)
    while now() < began + 57:
        seen.add(throttle(c))
        time.sleep(1)
    end, over = now(), []
    say("throttle:", seen)
    for name, got in jobs.items():
        kept = rate(got, began + 7, end) / 1e5
        say(f"{name}: {rate(got, began - 20, began) / 1e5:.0%} before, {kept:.0%} in the breach;", lumps(got, began, end, 1e5)[:150])
        if kept > 0.5:
            over.append(f"{name} kept {kept:.0%}")
    return ", ".join(over)


main(case)
