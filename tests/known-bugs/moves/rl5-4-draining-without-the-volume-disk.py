"""RL5-4. A host returns from silence and begins to stop a batch task that was given up. It crashes, and comes back without its volume disk.
It runs nothing, yet stays `draining`. Control: the disk is still mounted."""

import os
import signal
import subprocess
import time

from lib import CONTROL, CannotJudge, ask, main, until

PORT = 9999


def case(c):
    disk = c.disk("volumes", 16)
    c.extra["h1"] = ["--volume-dir", disk]
    c.up()
    c.apply(c.store(), "--wait")
    c.cli("stop", "db", "--wait")
    command = ["/bin/sh", "-c", f"PORT={PORT} SLOW_STOP=50 exec /usr/bin/python3 {c.root}/store.py"]
    c.apply(dict(name="work", tasks=1, cpu=0.1, memory="64MiB", stop_timeout="60s", command=command))
    task = int(until(lambda: ask(PORT, "pid"), 20, "the task"))
    # With other hosts in touch, the silence is h1's own.
    for name in ("h2", "h3", "h4"):
        c.hosts.append(name)
        c.join_token(name)
        c.start(name)
    c.settle()

    c.signal("h1", signal.SIGSTOP)
    until(lambda: c.get("/v1/hosts/h1").get("state") == "lost", 90, "the loss")
    time.sleep(5)
    c.signal("h1", signal.SIGCONT)
    c.settle()
    time.sleep(4)
    c.stop("h1", how=signal.SIGKILL)
    os.kill(task, signal.SIGKILL)
    if not CONTROL:
        subprocess.run(["umount", "--lazy", c.disks.pop()], check=True)
    c.start("h1")
    time.sleep(4)
    c.settle()
    if c.cli("host", "drain", "h1", "--wait", "--timeout", "30s", check=False).returncode:
        if (state := c.get("/v1/hosts/h1").get("state")) != "draining":
            raise CannotJudge(f"the host is {state}")
        return "a host that runs nothing stays draining:\n" + c.cli("host", "show", "h1").text


main(case)
