"""A batch task runs on long past its `timeout` while its agent is down. `--control`: the agent stays up."""

import os

from lib import CONTROL, ask, main, until


def case(c):
    c.up()
    c.apply(dict(name="long", command=c.store()["command"], tasks=1, timeout="8s", cpu=0.1, memory="64MiB"))
    pid = ask(c.port("long"), "pid")
    if not CONTROL:
        c.stop("h1")
    if not until(lambda: not os.path.exists(f"/proc/{pid}/cwd"), 30):
        return "the task still runs 30 s into a timeout of 8 s"


main(case)
