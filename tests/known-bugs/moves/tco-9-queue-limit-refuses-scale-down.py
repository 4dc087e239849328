"""Scaling a running best-effort service from 6 down to 3 queues nothing, but gets 409 over_quota when the team's queue is nearly full.
--control: the queue is empty."""

from lib import CONTROL, main, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.up()
    c.cli("team", "set", "pay", "--max-queued", 10)
    job = dict(team="pay", command=["/bin/sleep", "999"], cpu=0.1, memory="16MiB")
    c.apply(job | dict(name="api", replicas=6))
    until(lambda: c.get("/v1/jobs/api?team=pay")["state"] == "running", 30, "the service")
    if not CONTROL:
        c.apply(job | dict(name="batch", tasks=10, max_running=1))
    if (done := c.cli("scale", "pay/api", 3, check=False)).returncode:
        return done.text


main(case)
