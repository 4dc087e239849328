"""extract -> index -> load, where index uses no variable. `apply` for a new day, on which extract fails. --control: `run`."""

from lib import CONTROL, main
from versions import batch, folder, up


def case(c):
    up(c)
    jobs = folder(
        c, "jobs", batch("extract", "sleep 3; [ ${DAY} = mon ]"), batch("index", "true", after=["extract"]), batch("load", "echo ${DAY}", after=["index"])
    )
    c.cli("apply", jobs, "--set", "DAY=mon", "--wait")
    c.cli("run" if CONTROL else "apply", jobs, "--set", "DAY=tue", "--wait", check=False)
    if "tue" in c.cli("logs", "load").stdout:
        return "Tuesday's load ran, though Tuesday's extract failed"


main(case)
