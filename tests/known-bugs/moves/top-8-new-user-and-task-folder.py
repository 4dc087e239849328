"""An agent that gains root and another `--task-dir` starts its replica a second time. `--control`: it keeps its `--task-dir`."""

import os
import signal

from lib import CONTROL, ask, main, until


def case(c):
    c.without_root("h1")
    c.up()
    c.apply(c.store(volumes=[], **{"class": "reserved"}))
    port = c.port("db")
    first = ask(port, "pid")
    try:
        c.stop("h1")
        for settings in (c.bins, c.dirs, c.envs):
            del settings["h1"]
        if not CONTROL:
            c.task_dirs["h1"] = c.root / "tasks-of-root"
        c.join_token("h1")
        c.start("h1")
        second = c.second_process("db", first)
        if second and not until(lambda: ask(port, "pid") != first, 15):
            return f"the replica runs as both {first} and {second}"
    finally:
        if ask(port, "pid") == first:
            os.kill(int(first), signal.SIGKILL)


main(case)
