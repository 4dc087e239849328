"""Replicas that `scale` adds during a smaller canary run at the old size, but the quota's books count them at the new one.
--control: the same scale with no canary under way."""

from lib import CONTROL, main, say, time, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.up()
    c.cli("team", "set", "pay", "--memory", "1000MiB")
    token = c.cli("token", "create", "ci", "--role", "deployer", "--team", "pay").stdout.strip()
    job = {
        "name": "api",
        "command": ["/bin/sleep", "999"],
        "class": "reserved",
        "replace": "start-first",
        "cpu": 0.05,
        "memory": "250MiB",
        "canary": {"replicas": 1},
    }
    c.apply(job, token=token)
    until(lambda: c.get("/v1/jobs/api", token=token)["rollout"]["state"] == "complete", 30, "version 1")
    if not CONTROL:
        c.apply(job | dict(memory="100MiB"), token=token)
        time.sleep(4)
    c.cli("scale", "api", 4, token=token)
    time.sleep(8)
    say(c.cli("team", "list", token=token).text)
    done = c.apply(job | dict(name="other", memory="600MiB"), token=token, check=False)
    say(done.returncode, done.text)
    say(c.cli("team", "list", token=token).text)
    team = c.get("/v1/teams", token=token)["teams"][0]
    if team["committed"]["memory"] > team["memory"]:
        return f"a new job was admitted at a full quota: the team holds {team['committed']['memory'] >> 20} MiB of 1000"


main(case)
