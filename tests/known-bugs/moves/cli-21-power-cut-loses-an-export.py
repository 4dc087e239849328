"""The agent acknowledges an export of logs while the collector is away, and 2 s later its host loses power: the processes are killed,
and the task disk is shut down without flushing. The export never arrives. Control: only the processes are killed. Needs a loop device."""

import fcntl
import http.server
import json
import os
import struct
import subprocess
import threading
import time
import urllib.request

from lib import CONTROL, CannotJudge, ask, main, until

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
received = []


class Collector(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        received.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.end_headers()


def export(port, text):
    endpoint, header = (ask(port, f"env OTEL_EXPORTER_OTLP_{name}") for name in ("ENDPOINT", "HEADERS"))
    body = dict(resourceLogs=[dict(scopeLogs=[dict(logRecords=[dict(body=dict(stringValue=text))])])])
    request = urllib.request.Request(f"{endpoint}/v1/logs", json.dumps(body).encode(), dict([header.split("=", 1), ("Content-Type", "application/json")]))
    if b"rejected" in (answer := urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read()):
        raise CannotJudge(answer)


def arrived(text):
    return any(text.encode() in body for body in received)


def case(c):
    image, disk = c.root / "image", c.root / "tasks"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "200M"], check=True)
    c.mount("-o", "loop", image, disk)
    c.extra["h1"] = ["--otlp-forward", "http://127.0.0.1:4318"]
    c.up()
    c.apply(c.store(volumes=[]))
    port = c.port("db")
    subprocess.run(["sync", "--file-system", disk], check=True)
    export(port, "before")
    time.sleep(2)
    c.crash_host(int(ask(port, "pid")))
    if not CONTROL:
        root = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(root)
    until(lambda: subprocess.run(["umount", disk], check=False).returncode == 0, 10, "the disk to be let go")
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 4318), Collector).serve_forever, daemon=True).start()
    c.start("h1")
    export(c.port("db"), "after")
    until(lambda: arrived("after"), 20, "a later export")
    if not until(lambda: arrived("before"), 5):
        return "an acknowledged export never reached the collector"


main(case)
