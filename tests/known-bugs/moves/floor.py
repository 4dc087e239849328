"""A promised service that can be made late, steady load on it, and senders whose bytes are counted where they arrive."""

import contextlib
import socket
import threading
import time

from lib import fetch, until

# It is late while the file `slow` exists, and waits up to 1 s for the folder `lock` to go.
APP = r"""
import http.server, os, socketserver, sys, time
class Handler(http.server.BaseHTTPRequestHandler):
    disable_nagle_algorithm, wbufsize = True, -1
    def do_GET(self):
        if os.path.exists(sys.argv[1] + "/slow"): time.sleep(0.7)
        until = time.time() + 1
        while os.path.exists(sys.argv[1] + "/lock"):
            if time.time() > until: return self.send_error(503)
            time.sleep(0.002)
        self.send_response(200); self.send_header("Content-Length", "2"); self.end_headers(); self.wfile.write(b"ok")
    def log_message(self, *a): pass
class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address, request_queue_size, daemon_threads = True, 1024, True
Server(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
now = time.monotonic


def later(function, *args):
    threading.Thread(target=function, args=args, daemon=True).start()


def serve(c):
    """Gives the shared folder, and a growing list of (when sent, whether 200, seconds)."""
    c.up()
    (shared := c.root / "shared").mkdir()
    shared.chmod(0o777)
    c.apply(
        dict(
            name="web",
            command=["/usr/bin/python3", "-c", APP, str(shared)],
            promise="p99 under 500 ms at 10 rps",
            cpu=0.2,
            memory="128MiB",
            ready=dict(tcp=True),
        ),
        "--wait",
    )
    port, answers = until(lambda: c.ports("web"), 20, "an endpoint")[0], []

    def one():
        at = now()
        answers.append((at, fetch(port), now() - at))

    def load():
        for _ in range(4000):
            later(one)
            time.sleep(0.1)

    later(load)
    return shared, answers


def sender(c, name, code, *args):
    """Starts a batch job in which `put(n)` sends n bytes. Gives a growing list of (when, bytes)."""
    sink, got = socket.create_server(("127.0.0.1", 0)), []
    head = f"import os, socket, sys, time\nnow = time.monotonic\ns = socket.create_connection(('127.0.0.1', {sink.getsockname()[1]}))\nput = lambda n: s.sendall(bytes(int(n)))\n"
    c.apply(dict(name=name, command=["/usr/bin/python3", "-S", "-c", head + code, *map(str, args)], tasks=1, cpu=0.01, memory="64MiB"))
    sink.settimeout(40)
    link = sink.accept()[0]

    def drain():
        with contextlib.suppress(OSError):
            while data := link.recv(1 << 20):
                got.append((now(), len(data)))

    later(drain)
    return got


def rate(got, start, end):
    return sum(n for at, n in list(got) if start <= at < end) / (end - start)


def lumps(got, start, end, full):
    """Seconds of work in each second that had some."""
    return " ".join(f"{n}s:{it:.1f}" for n in range(int(end - start)) if (it := rate(got, start + n, start + n + 1) / full) >= 0.05)


def throttle(c):
    """What the agent's log last said of the floor."""
    log = c.log("h1")
    return "floor" if log.rfind("all best-effort work is held") > log.rfind("the floor is lifted") else "no floor"
