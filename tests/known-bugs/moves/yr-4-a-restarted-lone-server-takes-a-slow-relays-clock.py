"""One server and one relay, whose clock is 60 s behind. That moves nothing, until the server has been down for 40 s.
`--control` leaves the relay's clock right."""

import time

from clocks import main
from lib import CONTROL, say, until
from steady import Load


def case(c):
    c.clock("r1", 0 if CONTROL else -60)
    c.up()
    c.apply(c.service("web", promise="p99 under 500 ms at 20 rps"), "--wait")
    port = c.ports("web")[0]
    _load, began = Load(10, lambda: c.request("web", address=("127.0.0.1", port))), int(time.time()) + 2
    token = c.api("POST", "/v1/tokens", dict(name="brief", role="admin", ttl_seconds=20))[1]["token"]
    time.sleep(24)
    calm = int(time.time()) - 2
    look = lambda: dict(off_by=c.off_by("s1"), expired_token_backup=c.api("GET", "/v1/cluster/snapshot", token=token)[0], counted=c.counted("web", began, calm))
    say("before:", before := look())
    c.stop("s1")
    time.sleep(40)
    c.start("s1")
    until(lambda: c.get("/v1/jobs"), 20, "the server")
    time.sleep(3)
    say("after:", after := look())
    time.sleep(25)
    say("25 s later:", look(), [line for line in c.cli("doctor", check=False).text.splitlines() if "clock" in line])
    if abs(after["off_by"]) > 2:
        return f"the server's and the host's clocks are right, and fleet time went back behind the log's last entry: {before} became {after}"


main(case, 200)
