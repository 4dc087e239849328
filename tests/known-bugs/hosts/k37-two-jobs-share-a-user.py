"""K37. Two job names with the same user id are found in a moment. One must not read the other's secret or volume, or be admitted.
--control: another name."""

import hashlib
import itertools

from hostlib import CONTROL, main, say, shell_job


def case(c):
    seen = {}
    for name in (f"job-{n}" for n in itertools.count()):
        victim = seen.setdefault(int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "big") % (1 << 27), name)
        if victim != name:
            break
    say("names:", victim, name := name + "-x" * CONTROL)
    c.up("h1")
    c.must("secret", "set", "password", text="hunter22")
    c.apply(shell_job(victim, "echo ledger > $VOLUME_DATA/file; exec sleep 999", volumes=["data"], secrets=dict(PASSWORD="password")))
    pid, path = c.job(victim)["tasks"][0]["pid"], c.volumes(victim)[0]["path"]
    script = f"tr '\\0' '\\n' < /proc/{pid}/environ | grep PASSWORD; cat {path}/data/file; true"
    if c.tb("run", "-", "--wait", job=shell_job(name, script, tasks=1))[0] == 1:
        return False
    out = c.must("logs", name, show=True)
    return "hunter22" in out or "ledger" in out


main(case)
