"""A best-effort job sends 200 kB a second. Agent and keeper are killed, and then a service breaks its promise. Nothing throttles the job.
Control: only the agent is killed."""

import contextlib
import os
import signal
import socket
import time
from pathlib import Path

from lib import CONTROL, S, apply, get, later, load, port_of, run, running, send, start, stop_node, until

WORK = """
import socket, sys, time
out = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
while True:
    time.sleep(0.02)
    out.sendall(bytes(4000))
"""


def keeper():
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            words = path.read_bytes().split(b"\0")
            if words[1:2] == [b"agent-keeper"] and any(S["tmp"].encode() in word for word in words):
                return int(path.parent.name)


def case():
    start(cpus=2)
    apply({"name": "web", "command": ["tailbound", "lab", "service"], "promise": "p99 under 100 ms at 100 rps", "cpu": 0.25, "memory": "64MiB"})
    port = port_of(running("web")[0])
    load("web", 100)
    sink, got = socket.create_server(("127.0.0.1", 0)), [0]

    def drain():
        peer = sink.accept()[0]
        while data := peer.recv(1 << 22):
            got[0] += len(data)

    def rate():
        before = got[0]
        time.sleep(10)
        return (got[0] - before) / 10

    later(drain)
    apply({"name": "work", "command": ["python3", "-c", WORK, str(sink.getsockname()[1])], "tasks": 1, "memory": "128MiB"}, False)
    until(lambda: got[0], 20, "the job to send")
    usual = rate()
    if not CONTROL:
        pid = until(keeper, 5, "the keeper")
        send("host-1", signal.SIGSTOP)
        os.kill(pid, signal.SIGKILL)
    stop_node("host-1", signal.SIGKILL)
    get(port, "/delay?ms=300", "POST")
    time.sleep(8)
    kept = rate() / usual
    return kept > 0.6, f"from 8 s to 18 s into the breach, the job kept {kept:.0%} of its rate"


run(case)
