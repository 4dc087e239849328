"""Right: a replica whose data was found missing waits for the operator's word, also after a reboot that empties the task folder.
Control: the task folder stays."""

import os
import shutil
import subprocess

from lib import CONTROL, ask, main, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "vols"]
    c.up()
    c.apply(c.store(), "--wait")
    for key in "abcd":
        ask(c.port("db"), f"put {key}")
    c.cli("stop", "db", "--wait")
    [data] = c.root.glob("vols/h1/db.*/data")
    data.rename(c.root / "backup")
    c.apply(c.store())
    until(lambda: "are missing" in c.cli("status", "db", check=False).text, 20, "the refusal")
    subprocess.run(["cp", "-a", c.root / "backup", data], check=True)
    os.truncate(data / "keys", 4)
    c.crash_host()
    for folder in [] if CONTROL else (c.root / "tasks").iterdir():
        shutil.rmtree(folder)
    c.start("h1")
    if keys := until(lambda: next(filter(None, (ask(p, "all") for p in c.ports("db"))), None), 25):
        return f"it serves {keys!r} of 'a b c d', though nobody said that the copy was whole"


main(case)
