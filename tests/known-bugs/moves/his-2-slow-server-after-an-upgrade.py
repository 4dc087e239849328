"""An agent takes over a service while no server is up, from an agent that left it no fleet time, as those of earlier releases do not.
The server then starts with its clock 70 s slow, confirms the seconds between and drops them. Control: its clock is right. Needs libfaketime."""

import platform
import time

from lib import CONTROL, fetch, main, until


def case(c):
    # libfaketime leaves semaphores there.
    c.mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    (clock := c.root / "clock").write_text("+00\n")
    library = f"/usr/lib/{platform.machine()}-linux-gnu/faketime/libfaketimeMT.so.1"
    c.envs["s1"] = dict(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_NO_CACHE="1", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
    c.up()
    port, since = c.web(), int(time.time())
    c.stop("s1")
    c.stop("r1", "h1")
    [learned] = c.root.glob("tasks/*/private/clock")
    learned.unlink()
    c.start("r1")
    c.start("h1")
    time.sleep(4)
    sent = sum(fetch(port) for _ in range(50))
    time.sleep(3)
    clock.write_text("+00\n" if CONTROL else "-70\n")
    c.start("s1")
    c.settle()
    time.sleep(5)
    c.stop("s1")
    clock.write_text("+00\n")
    c.start("s1")
    c.settle()

    def counted():
        return c.counted("web", since - 100, since + 200)

    if not until(lambda: (counted() or 0) >= sent, 10):
        return f"{sent} requests were answered, and the server has {counted()} under any date"


main(case)
