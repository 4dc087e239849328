"""A replica prints while the task disk is wholly full, crashes and is restarted. Once there is room its log must say how much was dropped.
--control: it does not crash."""

import os
import re
import time

from hostlib import CONTROL, NoVerdict, main, say, sh, shell_job, until


def case(c):
    os.mkdir(disk := c.root + "/h1")
    sh("mount", "-t", "tmpfs", "-o", "size=100m,mode=755", "tmpfs", disk)
    c.up("h1")
    wait = lambda name: f"until [ -e {c.out}/{name} ]; do sleep 0.1; done"
    script = f"echo start; {wait('full')}; if mkdir {c.out}/printed 2>/dev/null; then seq 9999; echo FATAL; {':' if CONTROL else 'exit 1'}; fi; {wait('room')}; echo again; sleep 999"
    c.apply(shell_job("web", script, **{"class": "reserved"}))
    sh("dd", "if=/dev/zero", f"of={disk}/others", "bs=4k", check=False)
    open(c.out + "/full", "w").close()
    time.sleep(4)
    os.remove(disk + "/others")
    open(c.out + "/room", "w").close()
    until(lambda: "again" in c.must("logs", "web"), 20, "its next line")
    log = c.must("logs", "web")
    say("...", log[-200:])
    if "FATAL" in log:
        raise NoVerdict("nothing was dropped")
    told = re.findall(r"up to ([0-9.]+) (B|KiB) of output", log)
    return sum(float(amount) * (1024 if unit == "KiB" else 1) for amount, unit in told) < 40_000


main(case)
