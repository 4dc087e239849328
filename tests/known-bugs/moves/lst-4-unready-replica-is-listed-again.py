"""A replica turns unready while its agent is down, and is listed again when the agent returns. `--control`: it turns unready before."""

import time

from lib import CONTROL, main, until


def case(c):
    (mark := c.disk("site", 1) / "ready").touch()
    c.up(hosts=3)
    command = ["/bin/sh", "-c", f"exec /usr/bin/python3 -m http.server -d {mark.parent} $PORT"]
    c.apply(c.store(command=command, ready=dict(http="/ready"), require=dict(host="h1")), "--wait")
    if CONTROL:
        mark.unlink()
        until(lambda: not c.endpoints("db"), 30, "the check to fail")
    c.stop("h1")
    until(lambda: not c.endpoints("db"), 40, "the endpoint's withdrawal")
    mark.unlink(missing_ok=True)
    c.start("h1")
    if until(lambda: c.endpoints("db"), 20):
        began = time.time()
        until(lambda: not c.endpoints("db"), 30)
        return f"the unready replica was listed again for {time.time() - began:.1f} s"


main(case)
