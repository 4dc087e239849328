"""A batch task succeeds while its agent, keeper and reaper are dead, and runs again. `--control`: only the agent is dead."""

import os
import signal

from lib import CONTROL, main, until


def case(c):
    (runs := c.disk("shared", 1) / "runs").touch()
    runs.chmod(0o666)
    c.up()
    script = f"echo $$ >> {runs}; until [ -e {runs}.go ]; do sleep 0.1; done; echo ended >> {runs}"
    c.apply(dict(name="once", command=["/bin/sh", "-c", script], tasks=1, cpu=0.1, memory="32MiB"))
    until(runs.read_text, 30, "the task")
    if CONTROL:
        c.stop("h1", how=signal.SIGKILL)
    else:
        c.crash_host(*c.keepers([b"agent-reaper"]))
    runs.with_suffix(".go").touch()
    until(lambda: not os.path.exists(f"/proc/{runs.read_text().split()[0]}"), 30, "init to reap the task")
    c.start("h1")
    c.cli("wait", "once")
    if (count := runs.read_text().count("ended")) > 1:
        return f"the task did its work {count} times"


main(case)
