"""K39: a restore brings back a revoked token and a revoked relay, and a removed server's folder still makes admin tokens.
Control: the backup is taken after the revocations, and the removed server's folder is emptied."""

import shutil

from lib import CONTROL, main, until


def case(c):
    c.up(servers=3, relays=2)
    leaked = c.cli("token", "create", "leaked", "--role", "admin").stdout.strip()
    c.cli("snapshot", "save", c.root / "backup")
    c.cli("token", "revoke", "leaked")
    c.cli("revoke", "relay", "r2")
    c.cli("cluster", "remove", "s3")
    c.stop("s3")
    c.servers.remove("s3")
    if CONTROL:
        c.cli("snapshot", "save", c.root / "backup")
        shutil.rmtree(c.data("s3"))
    rescue = c.run("server", "--data-dir", c.data("s3"), "--rescue-token").stdout.strip() or "none"
    wrong = ["the removed server's token is an admin's"] * (c.api("GET", "/v1/tokens", token=rescue)[0] == 200)
    c.stop("r1", "r2", "h1")
    c.restore(c.root / "backup")
    c.start("r2")
    c.start("h1")
    wrong += ["the revoked token works"] * bool(until(lambda: c.api("GET", "/v1/tokens", token=leaked)[0] == 200, 5))
    wrong += ["the revoked relay carries a host"] * bool(until(c.fresh, 15))
    return "; ".join(wrong)


main(case)
