"""Batch: A and B succeed, B is repeated by `restart` and fails for an outside cause, C fails. `rollback` runs A. --control: `run` repeats B."""

from lib import CONTROL, main
from versions import batch, up


def case(c):
    up(c)
    job = lambda build: batch("etl", f"[ $B != C ] && test ! -e {c.root}/outage", env=dict(B=build))
    for build in "AB":
        c.apply(job(build), "--wait")
    (c.root / "outage").touch()
    c.cli(*(["run", c.root / "etl.json"] if CONTROL else ["restart", "etl"]), "--wait", check=False)
    (c.root / "outage").unlink()
    c.apply(job("C"), "--wait", check=False)
    c.cli("rollback", "etl", "--wait")
    if (build := c.get("/v1/jobs/etl")["spec"]["env"]["B"]) != "B":
        return f"rollback ran {build}"


main(case)
