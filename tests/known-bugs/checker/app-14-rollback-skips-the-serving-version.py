"""A best-effort version has replaced every old replica, and stays in progress since a host is dead. It serves for 80 s.
A bad version then fails, and the job goes back to the version before the one that was serving. `--control`: no host dies."""

from common import job, live, power_off, rolled, story
from lib import CONTROL, main, need, say, sleep


def case(c):
    c.build(servers=1, hosts=3, extra=["--drain-delay", "0s"])
    spec = lambda v: dict(command=["/bin/sh", "-c", "[ $V = 3 ] && exit 1; exec sleep 9999"], replicas=3, env={"V": v}, ports={"x": 9100})
    c.put("w", **spec("1"))
    rolled(c, "w")
    if not CONTROL:
        power_off(c, "h3")
    c.put("w", **spec("2"))
    need(lambda: not any(t["outdated"] for t in live(c, "w")), 60, "replaced")
    sleep(80)
    c.put("w", **spec("3"))
    need(lambda: job(c, "w")["version"] > 3, 90, "a rollback")
    sleep(40)
    story(c, "w", 16)
    print(c.cli("s1", "status", "w"))
    say(env := job(c, "w")["spec"]["env"])
    return env["V"] != "2"


main(case)
