"""After all three servers were killed, two of them serve nothing. `--control`: all three start again."""

import signal

from lib import CONTROL, main, until


def case(c):
    c.up(servers=3, relays=0, hosts=0)
    c.stop(*c.servers, how=signal.SIGKILL)
    for name in c.servers if CONTROL else c.servers[:2]:
        c.start(name)
    if not until(lambda: c.get("/v1/jobs"), 40, step=1):
        return "a live majority served nothing for 40 s"


main(case)
