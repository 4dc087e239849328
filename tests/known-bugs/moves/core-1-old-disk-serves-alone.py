"""A founder that is rebooted on a disk from when it served alone acknowledges a write, which the cluster never gets.
`--control`: it keeps its own disk."""

import shutil

from lib import CONTROL, main, say, until


def case(c):
    c.up(relays=0, hosts=0)
    c.stop("s1")
    old = shutil.copytree(c.data("s1"), c.root / "old")
    c.start("s1")
    c.settle()
    c.servers += ["s2", "s3"]
    for name in c.servers[1:]:
        c.join_token(name)
        c.start(name)
    c.settle()
    c.healthy()
    c.stop(*c.servers)
    if not CONTROL:
        c.dirs["s1"] = old
    c.empty_shm()
    c.start("s1")
    made = c.token_from("s1")
    say("acknowledged alone:", bool(made))
    for name in c.servers[1:]:
        c.start(name)
    until(lambda: c.get("/v1/jobs", via="s2"), 90, "the cluster")
    if made and c.api("GET", "/v1/jobs", via="s2", token=made)[0] == 401:
        return "the cluster lacks a token that s1 acknowledged"


main(case)
