"""A team with a quota of 1 core holds all 4 of the cluster, for up to an hour, through stopped jobs whose tasks take their `stop_timeout`.
--control: the tasks end on SIGTERM."""

from lib import CONTROL, main, say, time


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes", "--drain-delay", "0s"]
    c.up()
    c.cli("team", "set", "pay", "--cpu", 1)
    job = {
        "class": "reserved",
        "cpu": 1,
        "memory": "32MiB",
        "stop_timeout": "1h",
        "command": ["/bin/sh", "-c", ("" if CONTROL else "trap '' TERM; ") + "exec sleep 999"],
    }
    for n in range(4):
        if c.apply(job | dict(name=f"api{n}", team="pay"), check=False).returncode == 0:
            time.sleep(2)
            c.cli("stop", f"pay/api{n}")
            time.sleep(2)
    time.sleep(15)
    say(c.cli("team", "list").text)
    say("another team:", c.apply(job | dict(name="other"), check=False).text)
    held = sum(t["cpu"] for n in range(4) for t in c.get(f"/v1/jobs/api{n}?team=pay").get("tasks", []) if t["pid"])
    if held > 1:
        return f"a team with a quota of 1 core runs replicas that reserve {held}"


main(case)
