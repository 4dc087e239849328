"""A clone of a host with no volumes starts while the original's agent is down, and runs its replica a second time.
`--control`: the original's agent keeps running."""

import subprocess

from lib import CONTROL, ask, main


def case(c):
    c.up()
    c.apply(c.store(volumes=[], **{"class": "reserved"}))
    port = c.port("db")
    first = ask(port, "pid")
    subprocess.run(["cp", "-a", c.data("h1"), c.data("h2")], check=True)
    if not CONTROL:
        c.stop("h1")
    c.names["h2"], c.task_dirs["h2"] = "h1", c.root / "tasks-of-the-clone"
    c.start("h2")
    second = c.second_process("db", first)
    if second and ask(port, "pid") == first:
        return f"the replica runs as both {first} and {second}"


main(case)
