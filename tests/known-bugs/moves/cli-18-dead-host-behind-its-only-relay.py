"""A host dies with its only relay, and its replica is still an endpoint after 45 s. `--control`: the relay lives."""

import signal

from lib import CONTROL, ask, main, until


def case(c):
    c.up(hosts=3)
    c.relays = ["r2"]
    c.stop("h1")
    c.join_token("r2")
    c.start("r2")
    c.start("h1")
    until(lambda: c.apply(c.store(require=dict(host="h1")), check=False).returncode == 0, 30, "admission", step=1)
    c.crash_host(int(ask(c.port("db"), "pid")))
    if not CONTROL:
        c.stop("r2", how=signal.SIGKILL)
    if not until(lambda: c.get("/v1/jobs/db/endpoints").get("endpoints") == [], 45, step=1):
        return "the dead replica is still listed"


main(case)
