"""s1 is cut off and recovered with the command that the servers' refusals (and c88506b's manual) give. After the network heals,
both sides acknowledge writes for good, and doctor passes. `--restore`: the manual's restore recipe. Control: --stop-old-servers."""

import sys
import time

from lib import CONTROL, main, need, parked, until


def case(c):
    put = lambda s: c.call(s, "PUT", f"/v1/jobs/on-{s}", parked())[0]
    c.build()
    need(c.cli("snapshot", "save", c.root / "b").returncode == 0, "no backup")
    c.split(["s1"], ["s2", "s3"])
    c.kill("s1", 15)
    how = ["--restore", c.root / "b"] if "--restore" in sys.argv else ["--recover"]
    c.inside("s1", *c.argv("s1"), *how, *(["--stop-old-servers"] if CONTROL else []))
    c.start("s1")
    need(until(lambda: c.call("s1", "GET", "/v1/cluster")[0] == 200, 20), "s1 does not serve")
    c.heal()
    time.sleep(15)
    got = {s: put(s) for s in c.servers}
    d = c.cli("doctor")
    print(got, c.jobs("s1"), "doctor exits with", d.returncode)
    need(got["s1"] == 200, "s1 refuses")
    return 200 in (got["s2"], got["s3"]) and d.returncode == 0


main(case)
