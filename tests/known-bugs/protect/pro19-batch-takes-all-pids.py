"""PRO-19. Nothing limits best-effort processes as a class. Two tasks at the default `max_processes` (16,384) are all of the kernel's default
`pid_max` (32,768). This scales both down: a pids cgroup of 1,000 stands for the machine, and each task may have 500. The promised service then
cannot start a thread for a request. The control has one such task."""

import os
import time

from lib import CONTROL, EARLY, SERVER, UNDO, CannotJudge, S, apply, get, job, port_of, run, running, say, start, tb

FORKER = "import os, time\nwhile True:\n    try: os.posix_spawn('/bin/sleep', ['sleep', '999'], {})\n    except OSError: time.sleep(0.001)"


def case():
    own = [line.strip().split(":", 2)[2] for line in open("/proc/self/cgroup") if ":pids:" in line]
    if not own:
        raise CannotJudge("it needs the pids controller on cgroup v1")
    home = "/sys/fs/cgroup/pids" + own[0].rstrip("/")
    group = "%s/%s" % (home, os.path.basename(S["tmp"]))
    os.mkdir(group)
    UNDO.append(lambda: os.rmdir(group))

    def write(path, value):
        with open(path, "w") as file:
            file.write(str(value))

    write(group + "/cgroup.procs", os.getpid())
    try:
        start(cpus=4)
    finally:
        write(home + "/cgroup.procs", os.getpid())
    write(group + "/pids.max", 1000)
    EARLY.append(lambda: write(group + "/pids.max", "max"))
    apply({"name": "web", "command": ["python3", "-c", SERVER], "promise": "p99 under 200 ms at 20 requests per second", "cpu": 0.25, "memory": "64MiB"})
    port = port_of(running("web")[0])
    apply({"name": "work", "command": ["python3", "-c", FORKER], "tasks": 1 if CONTROL else 2, "cpu": 0.1, "memory": "600MiB", "max_processes": 500}, False)
    time.sleep(10)
    answers = []
    for _ in range(300):
        answers.append(get(port, timeout=1)[0])
        time.sleep(0.1)
    print(tb("status", "web")[1])
    say("batch:", job("work")["counts"])
    failed = sum(status != 200 for status in answers[-100:])
    return failed > 10, "half a minute on, %d of the service's last 100 requests failed" % failed


run(case)
