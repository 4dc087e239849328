"""XL-7: in a surge, a service that can serve its promised rate plus an eighth answers nothing in time for about half a minute.

The promise is for 100 requests a second, and the service first shows that it serves that in time. Then 400 a second arrive.
--control gives the service twice the capacity.
"""

import collections
import time

from lib import CONTROL, CannotJudge
from proxies import by_second, main, play

CALM, SURGE, TARGET = 10, 45, 0.5


def case(c):
    c.up()
    gateway = c.gateway("g1")
    c.sleeper(promise="p99 under 500 ms at 100 rps", replicas=2, env=dict(WORKERS="8" if CONTROL else "4"))
    time.sleep(2)
    start, answers = play([(i / 100, gateway, "/70") for i in range(100 * CALM)] + [(CALM + i / 400, gateway, "/70") for i in range(400 * SURGE)])
    by_second(start, answers, TARGET, 5)
    timely = collections.Counter(int(a.sent - start) for a in answers if a.status == 200 and a.took <= TARGET)
    if sum(timely[s] for s in range(CALM)) < 99 * CALM:
        raise CannotJudge("the service cannot serve its promised rate")
    print("timely answers in each second of the surge:", [timely[s] for s in range(CALM, CALM + SURGE)])
    if (bad := sum(timely[s] < 50 for s in range(CALM, CALM + SURGE))) > 6:
        return f"{bad} seconds of the surge had under half of the promised rate answered in time"


main(case)
