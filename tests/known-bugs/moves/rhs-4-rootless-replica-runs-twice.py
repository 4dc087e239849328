"""Right: without root too, an emptied task folder never makes a replica run twice. Control: the server has no session of its own."""

import os
import shutil
import signal
import time

from lib import CONTROL, ask, main, until


def case(c):
    c.without_root("h1")
    c.up()
    c.apply(c.store(command=["/bin/sh", "-c", f"{'' if CONTROL else 'setsid'} /usr/bin/python3 {c.root}/store.py & wait"]), "--wait")
    old = ask(port := c.port("db"), "pid")
    c.stop("h1")
    try:
        for folder in (c.root / "tasks").iterdir():
            shutil.rmtree(folder)
        until(lambda: not c.keepers(), 20, "the keeper's end")
        c.start("h1")
        new = until(lambda: next((p for p in c.ports("db") if ask(p, "pid") not in (None, old)), None), 40, "a new process")
        time.sleep(8)
        if ask(port, "pid") == old and ask(port, "put old") == ask(new, "put new") == "ok":
            return f"two processes write to one volume: {ask(new, 'all')}"
    finally:
        for pid in {ask(p, "pid") for p in (port, *c.ports("db"))} - {None, ""}:
            os.kill(int(pid), signal.SIGKILL)


main(case)
