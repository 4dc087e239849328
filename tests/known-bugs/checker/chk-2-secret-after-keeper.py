"""CHK-2: when a keeper is replaced, the log loses the output that it held back, and shows the rest of a secret in plain text.

    sudo TAILBOUND_BIN=... ./chk-2-secret-after-keeper.py [--restart] [--control]

The task is `sed`, whose output the C library writes in blocks of 4 KiB. The keeper is killed, or with `--restart` the agent is restarted in an
orderly way with other `--cpus`, which replaces the keeper. `--control` leaves the keeper alone."""

import os
import signal
import sys

from lib import CONTROL, main, need, say

SECRET = "pw-7Qx93kLmZr28VbNc41TsYe65Hd"
SCRIPT = """{ printf '%4089s\\nDB=%s\\n' start "$S"; sleep 12; printf '%8000s\\n' end; sleep 999; } | sed ''"""


def case(c):
    cpus = sorted(os.sched_getaffinity(0))
    c.build(servers=1, hosts=1, extra=["--cpus", str(cpus[0])])
    c.call("s1", "PUT", "/v1/secrets/db", dict(value=SECRET))
    c.put("app", **{"class": "reserved"}, command=["/bin/sh", "-c", SCRIPT], secrets={"S": "db"})
    text = lambda: "".join(x["text"] for x in c.read("s1", "/v1/jobs/app/logs")["logs"])
    need(lambda: "DB=" in text(), 10, "the first block")
    keeper = c.keeper("h1")
    if "--restart" in sys.argv:
        c.kill("h1", signal.SIGTERM)
        c.nodes["h1"].extra = ["--cpus", ",".join(map(str, cpus[: 1 if CONTROL else 2]))]
        c.start("h1")
    elif not CONTROL:
        os.kill(keeper, signal.SIGKILL)
    need(lambda: text().count(" ") > 8000, 30, "the second block")
    line = next(l for l in text().splitlines() if l.startswith("DB="))
    say(f"the secret is {SECRET}; the keeper was {'kept' if c.keeper('h1') == keeper else 'replaced'}; the log has {line!r}")
    return SECRET[-8:] in line


main(case)
