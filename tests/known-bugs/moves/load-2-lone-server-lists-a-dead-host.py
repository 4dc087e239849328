"""The only server lists a dead host's replica again after its own restart. `--control`: the cluster has three servers."""

from lib import CONTROL, ask, main, until


def case(c):
    c.up(servers=3 if CONTROL else 1, hosts=3)
    c.apply(c.store(replicas=3, spread="host"), "--wait")
    (port,) = (port for port, it in zip(c.ports("db"), c.endpoints("db")) if it["host"] == "h1")

    def is_listed():
        return any(it["host"] == "h1" for it in c.get("/v1/jobs/db/endpoints", via="s1").get("endpoints", []))

    c.crash_host(int(ask(port, "pid")))
    until(lambda: not is_listed(), 30, "the endpoint's withdrawal")
    c.stop("s1")
    c.start("s1")
    if until(is_listed, 20):
        return "the dead replica is listed again"


main(case)
