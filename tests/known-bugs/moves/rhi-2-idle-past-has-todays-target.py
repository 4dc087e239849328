"""A service's target is raised, and `/latency` then gives the new one to idle seconds from before. Control: the target stays."""

import time

from lib import CONTROL, CannotJudge, main, until


def case(c):
    c.up()
    c.apply(c.store(volumes=[], promise="p99 under 500 ms at 20 rps"), "--wait")
    since = int(time.time()) + 1
    time.sleep(8)

    def targets():
        return [window["targets"] for window in c.get(f"/v1/jobs/db/latency?from={since}&to={since + 2}&step=1").get("windows", [])]

    before = until(targets, 20, "the idle seconds")
    c.apply(c.store(volumes=[], promise=f"p99 under {500 if CONTROL else 900} ms at 20 rps"), "--wait")
    if not (after := targets()):
        raise CannotJudge("no windows")
    if after != before:
        return f"the same past seconds had {before[0]}, and now have {after[0]}"


main(case)
