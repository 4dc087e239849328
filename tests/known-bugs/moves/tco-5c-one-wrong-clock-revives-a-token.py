"""One server of three has a clock an hour behind. After its restart, until it hears a relay, it takes an expired admin token.
--control: its clock is right. Needs libfaketime."""

from lib import CONTROL, main, until


def case(c):
    c.up(servers=3, hosts=0)
    token = c.api("POST", "/v1/tokens", dict(name="brief", role="admin", ttl_seconds=2))[1]["token"]
    status = lambda: c.api("GET", "/v1/cluster/snapshot", token=token, via="s2")[0]
    until(lambda: status() == 401, 10, "the token to expire")
    c.shift_clock("s2", "+0" if CONTROL else "-1h")
    c.stop("r1", "s2")
    c.start("s2")
    until(lambda: c.get("/v1/cluster", via="s2"), 20, "s2")
    if until(lambda: status() == 200, 3):
        return "an expired token downloaded a backup"


main(case)
