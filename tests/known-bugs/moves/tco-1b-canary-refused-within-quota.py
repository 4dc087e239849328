"""From 1 replica of 400 MiB to 4 of 100 MiB, under a quota of 1000 MiB, is refused if the file has a canary. --control: it has none."""

from lib import CONTROL, main, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.up()
    c.cli("team", "set", "pay", "--memory", "1000MiB")
    job = {"name": "api", "team": "pay", "command": ["/bin/sleep", "999"], "class": "reserved", "replace": "start-first", "cpu": 0.05, "memory": "400MiB"}
    c.apply(job)
    until(lambda: c.get("/v1/jobs/api?team=pay")["state"] == "running", 30, "version 1")
    done = c.apply(job | dict(memory="100MiB", replicas=4) | ({} if CONTROL else dict(canary=dict(replicas=1))), check=False)
    if done.returncode:
        return done.text


main(case)
