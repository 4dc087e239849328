"""After a restore, a join token for no name takes that of a host which joined after the backup and is down.
`--control`: the backup has that host."""

from lib import CONTROL, main, until


def case(c):
    c.up(hosts=0)
    c.cli("snapshot", "save", c.root / "before")
    c.join_token("h1")
    c.start("h1")
    c.settle(["h1"])
    c.cli("snapshot", "save", c.root / "after")
    c.stop("h1")
    until(lambda: "h1" not in c.fresh(), 20, "h1 to fall silent")
    c.restore(c.root / ("after" if CONTROL else "before"), "--keep-authority")
    c.names["h2"], c.task_dirs["h2"] = "h1", c.root / "other-tasks"
    c.join_token("h2", named=False)
    c.start("h2")
    if until(lambda: "h1" in c.fresh(), 25):
        return "another machine has joined as h1"


main(case)
