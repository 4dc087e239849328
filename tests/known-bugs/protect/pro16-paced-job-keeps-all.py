"""PRO-16. A best-effort job sends 200 kB a second, and after any delay sends all that is due in one call, as a log shipper does.
Through a breach of 70 s, with the agent alive and the job's speed measured, it keeps nearly all of its rate.
The control catches up on at most 2 s. `--keeper` shows K21 instead: the agent is killed a second after a job that catches up on 5 s starts."""

import signal
import socket
import sys
import time

from lib import CONTROL, CannotJudge, apply, get, later, load, metric, port_of, run, running, say, start, stop_node, until

WORK = """
import socket, sys, time
out, last = socket.create_connection(("127.0.0.1", int(sys.argv[1]))), time.time()
while True:
    time.sleep(0.02); now = time.time()
    out.sendall(bytes(int(200e3 * min(now - last, float(sys.argv[2]))))); last = now
"""


def case():
    keeper = "--keeper" in sys.argv
    start(cpus=2)
    apply({"name": "web", "command": ["tailbound", "lab", "service"], "promise": "p99 under 100 ms at 100 requests per second", "cpu": 0.25, "memory": "64MiB"})
    port = port_of(running("web")[0])
    load("web", 100)
    sink, got = socket.create_server(("127.0.0.1", 0)), [0]

    def drain():
        peer = sink.accept()[0]
        while data := peer.recv(1 << 22):
            got[0] += len(data)

    later(drain)
    backlog = 5 if keeper else 2 if CONTROL else 1e9
    apply({"name": "work", "command": ["python3", "-c", WORK, str(sink.getsockname()[1]), str(backlog)], "tasks": 1, "memory": "128MiB"}, False)
    until(lambda: got[0], 20, "the job to send", 0.01)
    if not keeper or CONTROL:
        time.sleep(10)
    if keeper:
        stop_node("host-1", signal.SIGKILL)
    get(port, "/delay?ms=300", "POST")
    time.sleep(8)
    first, at, seconds = got[0], time.time(), []
    for _ in range(62):
        before = got[0]
        time.sleep(1)
        seconds.append((got[0] - before) // 1000)
        if not keeper and metric("host-1", "throttle") != 2:
            raise CannotJudge("the floor was lifted")
    say("kB in each second:", *seconds)
    kept = (got[0] - first) / (time.time() - at) / 200e3
    return kept > 0.6, "from 8 s to 70 s into the breach, the job kept %.0f%% of its rate" % (100 * kept)


run(case)
