"""The founder has the same --join as every other node (all three planned servers), before the others have joined.
It waits for them; they need a join token from it. `--upgrade`: a cluster of one that ran so under c88506b, with data.
Control: no --join."""

import os
import sys

import lib
from lib import CONTROL, main, need, parked, until


def case(c):
    new = lib.BIN
    up = lambda: until(lambda: c.call("s1", "GET", "/v1/cluster", timeout=1)[0] == 200, 15)
    if "--upgrade" in sys.argv:
        lib.BIN = os.environ.get("TAILBOUND_OLD", "/opt/tb/c88506b/tailbound")
    c.found()
    c.node("s2")
    c.node("s3")
    if not CONTROL:
        c.nodes["s1"].extra = ["--join", c.addresses(c.servers, 7401, "https://")]
    if "--upgrade" in sys.argv:
        c.start("s1")
        need(up(), "the release does not serve")
        need(c.call("s1", "PUT", "/v1/jobs/a", parked())[0] == 200, "no write")
        c.kill("s1", 15)
        lib.BIN = new
    c.start("s1")
    up()
    status, body = c.call("s1", "POST", "/v1/join-tokens", dict(role="server", ttl_seconds=600))
    print("a join token:", status, body.get("error"))
    need(status in (200, 503), "no answer")
    return status != 200


main(case)
