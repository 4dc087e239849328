"""Two days overlap, and Monday fails. `apply --set DAY=tue --wait` exits with 4. --control: they do not overlap."""

from lib import CONTROL, main
from versions import batch, folder, up


def case(c):
    up(c)
    jobs = folder(c, "jobs", batch("a", "[ ${DAY} = tue ] || { sleep 4; exit 1; }"))
    c.cli("run", jobs, "--set", "DAY=mon", *(["--wait"] if CONTROL else []), check=False)
    c.cli("run", jobs, "--set", "DAY=tue", "--wait")
    if (done := c.cli("apply", jobs, "--set", "DAY=tue", "--wait", check=False)).returncode:
        return f"exit {done.returncode}, though that version's only run succeeded: {done.text}"


main(case)
