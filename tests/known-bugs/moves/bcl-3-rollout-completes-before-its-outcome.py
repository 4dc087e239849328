"""A version with no `ready` check crashes after 7 s, and its rollout reads `complete` first. `--control`: it crashes at once."""

from lib import CONTROL, main, until


def case(c):
    c.up()
    job = dict(name="worker", command=["/bin/sleep", "900"], replicas=1, cpu=0.1, memory="32MiB")
    c.apply(job, "--wait")
    c.apply(job | dict(command=["/bin/sh", "-c", f"sleep {0 if CONTROL else 7}; exit 3"]))
    if until(lambda: (now := c.get("/v1/jobs/worker"))["version"] == 2 and now["rollout"]["state"] == "complete", 20):
        return "the crashing version's rollout reads complete"


main(case)
