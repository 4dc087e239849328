"""`wait JOB` exits with 0 for a run that was skipped, if another run follows at once."""

import json
import subprocess

from lib import CONTROL, main, say, until


def case(c):
    c.up()
    small = dict(tasks=1, cpu=0.05, memory="32MiB", env=dict(DAY="${DAY}"))
    (folder := c.root / "nightly").mkdir()
    (folder / "extract.json").write_text(json.dumps(small | dict(name="extract", command=["/bin/sh", "-c", "test $DAY = tue || { sleep 41; exit 1; }"])))
    (folder / "load.json").write_text(json.dumps(small | dict(name="load", command=["/bin/true"], after=["extract"])))
    c.cli("run", folder, "--set", "DAY=mon")
    env = dict(TAILBOUND_ADDR=c.urls(), TAILBOUND_TOKEN=c.token)
    waits = [subprocess.Popen([c.bin, "wait", "load", "--timeout", "80s"], env=env, stdout=subprocess.PIPE, text=True) for _ in range(3)]
    until(lambda: c.get("/v1/jobs/load")["runs"][0]["state"] == "skipped", 60, "Monday's failure", step=0.01)
    if not CONTROL:
        c.cli("run", folder, "--set", "DAY=tue")
    say(ends := [(it.communicate()[0].strip(), it.returncode) for it in waits])
    for text, code in ends:
        if code == 0:
            return f"Monday's load was skipped, but the wait for it exited with 0: {text}"


main(case)
