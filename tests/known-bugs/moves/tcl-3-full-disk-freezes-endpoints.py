"""A router (or with --gateway, a gateway) whose own disk is full follows no deploy on other hosts, so every call fails."""

import subprocess
import sys
import time

from edge import GATEWAY, caller, gateway, get
from lib import CONTROL, main, say, until


def case(c):
    outside, disk = "--gateway" in sys.argv, c.disk("small", 64)
    flags, teardown = c.flags, c.teardown
    c.flags = lambda name: [disk / "tasks" if name == "h1" and it == c.root / "tasks" else it for it in flags(name)]
    c.teardown = lambda name, data: (
        c.run("agent-teardown", "--name", name, "--data-dir", data, "--task-dir", disk / "tasks") if name == "h1" else teardown(name, data)
    )
    c.up(hosts=2)
    web = dict(name="web", command=["/usr/bin/python3", "-m", "http.server", "${PORT}"], ready=dict(http="/"), cpu=0.1, memory="64MiB")
    web |= dict(require=dict(host="h2"), expose=dict(host="web.test"), replace="start-first", **{"class": "reserved"})
    c.apply(web | dict(files=dict(v=dict(text="one"))), "--wait")
    address = (gateway(c, disk / "g1") or GATEWAY) if outside else caller(c, "web", require=dict(host="h1"))
    until(lambda: get(address, "/v") == (200, "one"), 20, "an answer")
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True, check=False)
    say(c.apply(web | dict(files=dict(v=dict(text="two"))), "--wait").stdout)
    time.sleep(20)
    answers = [get(address, "/v") for _ in range(5)]
    say("directly:", get(("127.0.0.1", c.ports("web")[0]), "/v"), "routed:", set(answers))
    if (200, "two") not in answers:
        return f"20 s after a good deploy on another host, every call gets {answers[-1]}"


main(case)
