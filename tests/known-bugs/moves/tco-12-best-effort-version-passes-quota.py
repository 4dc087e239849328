"""A version that turns a job best-effort skips the quota check, yet raises its claim to that of the version before an unfinished scale-down.
--control: that version is reserved, and is refused."""

from lib import CONTROL, main, say, signal, until


def case(c):
    c.extra = {f"h{n}": ["--volume-dir", c.root / "volumes"] for n in (1, 2)}
    c.up(hosts=2)
    c.cli("team", "set", "pay", "--memory", "800MiB")
    job = {
        "name": "api",
        "team": "pay",
        "class": "reserved",
        "command": ["/bin/sleep", "999"],
        "replicas": 4,
        "cpu": 0.05,
        "memory": "200MiB",
        "require": {"host": "h1"},
    }
    c.apply(job)
    until(lambda: c.get("/v1/jobs/api?team=pay")["state"] == "running", 30, "version 1")
    c.stop("h1", how=signal.SIGKILL)
    until(lambda: c.get("/v1/hosts/h1")["measurement_age_ms"] > 4000, 10, "silence")
    c.cli("scale", "pay/api", 1)
    c.apply(job | dict(name="other", replicas=3, require=dict(host="h2")))
    bad = job | dict(replicas=1, command=["/bin/false"], require={}) | ({} if CONTROL else {"class": "best-effort"})
    say(c.apply(bad, check=False).text)
    c.start("h1")
    until(lambda: c.get("/v1/jobs/api?team=pay")["version"] == 4, 25)
    say(c.cli("history", "pay/api").text)
    if (held := c.get("/v1/teams?team=pay")["teams"][0]["committed"]["memory"] >> 20) > 800:
        return f"the team holds {held} MiB of 800"


main(case)
