"""An agent runs without root, and its task has the right to read the agent's `tls` folder. Control: the agent is root."""

import os
import shutil

from lib import CONTROL, main, until

NOBODY = 65534


def case(c):
    (home := c.root / "home").mkdir()
    c.dirs["h1"] = home / "agent"
    if not CONTROL:
        (c.root / "tasks").mkdir()
        for folder in (home, c.root / "tasks"):
            os.chown(folder, NOBODY, NOBODY)
        program = shutil.copy(c.bin, c.root / "tailbound")
        c.bins["h1"], c.envs["h1"] = c.root / "as-nobody", dict(HOME=str(home))
        c.bins["h1"].write_text(f'#!/bin/sh\nexec setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups {program} "$@"\n')
        c.bins["h1"].chmod(0o755)
    c.up()
    script = f'verdict=closed; for f in {c.data("h1")}/tls/*; do [ -r "$f" ] && verdict=open; done; echo "it is $verdict"'
    c.apply(dict(name="look", command=["sh", "-c", script], tasks=1), "--wait")
    said = until(lambda: "it is" in (text := c.cli("logs", "look").text) and text, 10, "the task's output")
    if "it is open" in said:
        return "the task may read the agent's key"


main(case)
