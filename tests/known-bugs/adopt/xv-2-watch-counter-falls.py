"""XV-2. Right: no counter of `watch --metrics-listen` falls, since Prometheus takes a fall for a restart and counts the whole value again.
Clients close their sending side and wait 2 s for the answer, as `nc -N` does. Control: they leave it open. Needs root."""

import contextlib
import re
import socket
import threading
import time

from lib import BIN, CONTROL, PYTHON, CannotJudge, main, spawn, until, write
from watched import is_open, scrape

SLOW = """import http.server, time
class Slow(http.server.BaseHTTPRequestHandler):
    def do_GET(self): time.sleep(2); self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
http.server.ThreadingHTTPServer.request_queue_size = 64
http.server.ThreadingHTTPServer(("127.0.0.1", 8080), Slow).serve_forever()
"""


def case():
    spawn("site", PYTHON, write("site.py", SLOW))
    until(lambda: is_open(8080), 10, "the service")
    spawn("watch", BIN, "watch", "--port", "8080", "--promise", "p99 under 3 s at 500 rps", "--quiet", "--metrics-listen", "127.0.0.1:7409")
    until(lambda: is_open(7409) and scrape(7409), 20, "the metrics")

    def one():
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", 8080), 5) as link:
            link.sendall(b"GET / HTTP/1.0\r\n\r\n")
            if not CONTROL:
                time.sleep(0.05)
                link.shutdown(socket.SHUT_WR)
            link.makefile().read()

    seen = {}
    for second in range(12):
        for _ in range(10 if second % 4 == 0 else 0):
            threading.Thread(target=one, daemon=True).start()
        time.sleep(1)
        for name, value in re.findall(r"(?m)^(\w+_total)\S* (\S+)$", scrape(7409)):
            seen.setdefault(name, []).append(float(value))
    if not seen["tailbound_watch_requests_total"][-1]:
        raise CannotJudge("no request was counted: %s" % seen)
    fallen = {name: values for name, values in seen.items() if values != sorted(values)}
    return bool(fallen), "counters that fell: %s" % fallen


main(case)
