"""A version that crashes after each 45 s of life is kept. `--control`: it crashes after 12 s."""

from lib import CONTROL, main, until


def case(c):
    c.up()
    job = dict(name="worker", command=["/bin/sleep", "900"], cpu=0.1, memory="32MiB", **{"class": "reserved"})
    c.apply(job, "--wait")
    c.apply(job | dict(command=["/bin/sh", "-c", f"sleep {12 if CONTROL else 45}; exit 3"]))
    if not until(lambda: c.get("/v1/jobs/worker")["version"] > 2, 120, step=1):
        return "the crashing version is still current after two minutes"


main(case)
