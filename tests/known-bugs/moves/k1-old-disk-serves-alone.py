"""The founder starts on its disk from before the others joined, while they are down. It acknowledges a write, which the cluster lacks
once they are back. Control: it keeps its own disk."""

import shutil

from lib import CONTROL, main, until

JOB = dict(command=["sleep", "600"])


def case(c):
    c.up(relays=0, hosts=0)
    c.stop("s1")
    shutil.copytree(c.data("s1"), c.root / "old")
    c.start("s1")
    until(lambda: c.get("/v1/cluster"), 20, "the founder")
    c.servers += ["s2", "s3"]
    for name in c.servers[1:]:
        c.join_token(name)
        c.start(name)
    c.settle()
    c.stop(*c.servers)
    if not CONTROL:
        shutil.rmtree(c.data("s1"))
        shutil.copytree(c.root / "old", c.data("s1"))
    c.start("s1")
    if not until(lambda: c.api("PUT", "/v1/jobs/alone", JOB, via="s1", timeout=3)[0] == 200, 10):
        return None
    c.start("s2")
    c.start("s3")
    until(lambda: c.api("GET", "/v1/jobs", via="s2")[0] == 200, 60, "the cluster")
    if c.api("GET", "/v1/jobs/alone", via="s2")[0] == 404:
        return "the cluster lacks a job that was acknowledged"


main(case)
