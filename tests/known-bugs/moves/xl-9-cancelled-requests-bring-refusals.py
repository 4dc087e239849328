"""XL-9: a gateway refuses a service that has never been late, if a third of its clients give up before the target.

The service always takes 350 ms, has no limit of capacity, and is promised 100 requests a second under 500 ms. It gets 200.
A third of the clients leave after 300 ms. --control has them all wait.
"""

import time

from lib import CONTROL, CannotJudge
from proxies import by_second, main, play


def case(c):
    c.up()
    gateway = c.gateway("g1")
    c.sleeper(promise="p99 under 500 ms at 100 rps", replicas=2)
    time.sleep(2)
    start, answers = play([(i / 200, gateway, "/350", 0.3 if i % 3 == 0 and not CONTROL else 10) for i in range(200 * 24)])
    by_second(start, answers, 0.5, 3)
    time.sleep(4)
    print(c.cli("report", "shop").text)
    if sum(a.status == 200 and a.took > 0.5 for a in answers) > 10:
        raise CannotJudge("the service was late")
    if refused := [a for a in answers if a.is_surge]:
        return f"{len(refused)} of {len(answers)} requests were refused, and the service kept its target: {refused[-1].text.strip()}"


main(case)
