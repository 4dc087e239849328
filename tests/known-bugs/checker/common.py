"""Helpers for the run-*.py scripts, on top of lib.py."""

import time

from lib import need


def job(c, name):
    return c.read("s1", f"/v1/jobs/{name}")


def live(c, name):
    return [t for t in job(c, name)["tasks"] if t["state"] in ("running", "placed")]


def host(c, name):
    return c.read("s1", f"/v1/hosts/{name}")


def rolled(c, name, seconds=40):
    need(lambda: (j := job(c, name))["rollout"]["state"] == "complete" and j["ready"] == j["wanted"] == len(live(c, name)), seconds, f"{name} rolled out")


def power_off(c, name):
    c.kill(name)
    c.wipe(name)
    need(lambda: host(c, name)["state"] == "lost", 60, f"{name} lost")


def story(c, name, last=14):
    for e in c.read("s1", f"/v1/events?job={name}&last={last}")["events"]:
        print(
            "   ", time.strftime("%T", time.localtime(e["time"])) + f"{e['time'] % 1:.2f}"[1:], e["kind"], e["task"] or "", e["host"] or "", e["reason"] or ""
        )


def notes(c):
    (path := c.root / "notes").touch()
    path.chmod(0o666)
    return path
