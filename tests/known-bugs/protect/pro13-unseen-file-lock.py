"""PRO-13. A batch job shares a file lock with a promised service, harmlessly: it holds it for 2 ms in every 6. The service has one
hiccup of 2.5 s. If the lock is an open file description lock (F_OFD_SETLKW), the job is frozen while it holds it, again and again.
The control takes the same lock with flock(2)."""

import json
import os
import time

from lib import CONTROL, SERVER, CannotJudge, S, apply, get, load, port_of, run, running, say, start, tb

LOCK = (
    "import fcntl, struct, sys, time\ndef lock(f, how): "
    + (
        "fcntl.flock(f, {fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX, fcntl.F_UNLCK: fcntl.LOCK_UN}[how])"
        if CONTROL
        else "fcntl.fcntl(f, fcntl.F_OFD_SETLKW, struct.pack('hhqqi4x', how, 0, 0, 0, 0))"
    )
    + "\nf = open(sys.argv[1], 'r+')\n"
)
APP = (
    LOCK
    + "slow = [0]\n"
    + SERVER.replace(
        "        time.sleep(",
        """        if self.path == "/hiccup": slow[0] = time.time() + 2.5
        if time.time() < slow[0]: time.sleep(0.15)
        with open(sys.argv[1]) as own: lock(own, fcntl.F_RDLCK)
        time.sleep(""",
    )
)
WORK = (
    LOCK
    + """
def spin(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end: pass
while True: lock(f, fcntl.F_WRLCK); spin(0.002); lock(f, fcntl.F_UNLCK); spin(0.004)
"""
)


def case():
    start(cpus=3)
    path = S["tmp"] + "/the.lock"
    open(path, "w").close()
    os.chmod(path, 0o666)
    apply({"name": "web", "command": ["python3", "-c", APP, path], "promise": "p99 under 80 ms at 100 requests per second", "cpu": 0.5, "memory": "128MiB"})
    apply({"name": "work", "command": ["python3", "-c", WORK, path], "tasks": 1, "memory": "64MiB"}, False)
    out = open(S["tmp"] + "/load", "w+")
    client = load("web", 100, 90, "--target", "80ms", out=out)
    time.sleep(20)
    get(port_of(running("web")[0]), "/hiccup")
    client.wait()
    seconds = [json.loads(line) for line in open(out.name)][:-1]
    bad = [s["second"] for s in seconds if s["late"] > 0.01 * s["count"]]
    say("bad seconds:", bad)
    print(tb("why", "work")[1])
    if len([s for s in bad if s < 19]) > 2:
        raise CannotJudge("it was late before the hiccup")
    return len(bad) > 12, "a hiccup of 2.5 s cost the service %d bad seconds of the next 70" % len(bad)


run(case)
