"""A drain leaves a best-effort service of one replica with no endpoint. `--control`: the service is reserved, and starts first."""

from lib import CONTROL, main, until


def case(c):
    c.up(hosts=2)
    command = ["/bin/sh", "-c", f"sleep 3; exec /usr/bin/python3 {c.root}/store.py"]
    c.apply(c.store(command=command, volumes=[], replicas=1, **({"class": "reserved", "replace": "start-first"} if CONTROL else {})), "--wait")
    c.cli("host", "drain", c.endpoints("db")[0]["host"])
    if until(lambda: c.get("/v1/jobs/db/endpoints").get("endpoints") == [], 20):
        return "the service has no endpoint"


main(case)
