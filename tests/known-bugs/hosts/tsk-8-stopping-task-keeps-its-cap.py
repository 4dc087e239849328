"""A batch task that harms a service is stopped, and needs 2 s of CPU to save, with a stop_timeout of 45 s. It keeps its cap of 0.01 cores, and is
killed unsaved. Control: the service has no traffic, so there is no cap."""

import contextlib
import os
import socket
import threading
import time

from hostlib import CONTROL, main, read, say, until

HOG = """
import mmap, os, signal, sys, time
out = sys.argv[1]; beat = mmap.mmap(os.open(out + "/beat", os.O_RDWR), 8); asked = []
signal.signal(signal.SIGTERM, lambda *_: (asked.append(time.process_time()), open(out + "/asked", "a").write("x")))
n = noted = 0
while not asked or time.process_time() < asked[0] + 2:
    n += 1; beat[:] = n.to_bytes(8, "little")
    if asked and time.process_time() > noted + 0.05: noted = time.process_time(); open(out + "/progress", "a").write(f"{noted - asked[0]:.2f}\\n")
open(out + "/saved", "w").write("x")
"""
WEB = """
import http.server, mmap, os, sys, time
beat = mmap.mmap(os.open(sys.argv[1] + "/beat", os.O_RDWR), 8)
class H(http.server.BaseHTTPRequestHandler):
    def do_GET(self):   # slow whenever the hog runs beside it
        before = beat[:]; time.sleep(0.003)
        if beat[:] != before: time.sleep(0.15)
        self.send_response(200); self.send_header("content-length", "0"); self.end_headers()
    def log_message(*_): pass
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), H).serve_forever()
"""


def limits(pid):
    """On cgroup v1: the share of 50 looks at which it was frozen, and the quotas above it."""
    groups = {k: line.split(":")[2] for line in read(f"/proc/{pid}/cgroup").split() for k in line.split(":")[1].split(",")}
    if "freezer" not in groups:
        return ""
    is_frozen = lambda: (
        read(f"/sys/fs/cgroup/freezer{groups['freezer']}/freezer.state").startswith("F")
        or "frozen 1" in read(f"/sys/fs/cgroup/unified{groups.get('')}/cgroup.events")
        or "State:\tT" in read(f"/proc/{pid}/status")
    )
    frozen = sum(time.sleep(0.007) or is_frozen() for _ in range(50)) / 50
    cpu = "/sys/fs/cgroup/cpu" + groups["cpu"]
    return f"frozen {frozen:.0%}, quota/period", [
        read(f"{d}/cpu.cfs_quota_us").strip() + "/" + read(f"{d}/cpu.cfs_period_us").strip() for d in (cpu, os.path.dirname(cpu))
    ]


def case(c):
    open(c.out + "/beat", "wb").write(bytes(8))
    os.chmod(c.out + "/beat", 0o666)
    c.up("h1")
    c.apply(dict(name="web", command=["/usr/bin/python3", "-c", WEB, c.out], promise="p99 under 100 ms at 50 rps", cpu=0.5, memory="128MiB"))
    port = c.port("web")

    def load():
        while True:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 2) as s:
                s.sendall(b"GET / HTTP/1.1\r\nhost: x\r\n\r\n")
                s.recv(999)
            time.sleep(0.15)

    for _ in range(0 if CONTROL else 7):
        threading.Thread(target=load, daemon=True).start()
        time.sleep(0.02)
    time.sleep(5)
    c.must("apply", "-", job=dict(name="hog", command=["/usr/bin/python3", "-c", HOG, c.out], tasks=1, cpu=0.5, memory="64MiB", stop_timeout="45s"))
    pid = until(lambda: [t["pid"] for t in c.job("hog")["tasks"] if t.get("pid")], 30, "the hog")[0]
    time.sleep(12)
    c.must("stop", "hog")
    until(lambda: read(c.out + "/asked"), 10, "SIGTERM")
    began = time.time()
    time.sleep(1)
    for _ in range(14):
        if until(lambda: not os.path.exists(f"/proc/{pid}"), 5):
            break
        say(f"{time.time() - began:.0f} s: CPU seconds of saving:", read(c.out + "/progress").split()[-1:], limits(pid))
    saved = bool(read(c.out + "/saved"))
    say(f"gone after {time.time() - began:.0f} s; signals: {len(read(c.out + '/asked'))}; saved: {saved}")
    return not saved


main(case)
