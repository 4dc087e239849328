"""Running best-effort replicas are charged at the newest version's `memory`, though none of that version is placed.
--control: the new version, which no host takes either, has the same `memory`."""

from lib import CONTROL, main, say, time, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.up()
    c.cli("team", "set", "pay")
    job = dict(name="api", team="pay", command=["/bin/sleep", "999"], replicas=2, cpu=0.1, memory="512MiB")
    c.apply(job)
    until(lambda: c.get("/v1/jobs/api?team=pay")["rollout"]["state"] == "complete", 30, "version 1")
    before = c.get("/v1/usage?team=pay")
    c.apply(job | (dict(require=dict(disk="none")) if CONTROL else dict(memory="512GiB")))
    time.sleep(15)
    after = c.get("/v1/usage?team=pay")
    say([(t["state"], t["memory"] >> 20) for t in c.get("/v1/jobs/api?team=pay")["tasks"]])
    say(c.cli("report", "--by", "team").text)
    hours = after["teams"][0]["best_effort_gib_hours"] - before["teams"][0]["best_effort_gib_hours"]
    held = hours * 3600 / (after["to"] - before["to"])
    if not 0.8 < held < 1.2:
        return f"two replicas of 512 MiB, in a cluster of 2 GiB, were charged as {held:.0f} GiB"


main(case)
