"""An agent that is killed just after 20 requests were answered never counts them. `--control`: it gets SIGTERM."""

import signal
import time

from lib import CONTROL, fetch, main, until


def case(c):
    c.up()
    port = c.web()
    time.sleep(3)
    began = int(time.time()) - 1
    answered = sum(fetch(port) for _ in range(20))
    time.sleep(0.3)
    c.stop("h1", how=signal.SIGTERM if CONTROL else signal.SIGKILL)
    ended = int(time.time()) + 2
    c.start("h1")
    c.settle()
    if not until(lambda: (c.counted("web", began, ended) or 0) >= answered, 20, step=1):
        return f"{c.counted('web', began, ended)} of {answered} requests were counted"


main(case)
