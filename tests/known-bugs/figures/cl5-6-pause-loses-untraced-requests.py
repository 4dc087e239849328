"""CL5-6. One request in four goes to a path with no spans and gets a 500, and the agent is paused three times for 4.5 s. Those failures are missing
at a coverage of 1. Control: no pause. Needs the OpenTelemetry SDK."""

import sys
import threading
import time
from collections import Counter
from http.client import HTTPConnection

from lib import CONTROL, TRACER, api, main, next_second, pause_agent, serve, start, write

APP = (
    TRACER
    + """
import http.server, os
class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def answer(self, status):
        self.send_response(status); self.send_header("Content-Length", "0"); self.end_headers()
    def do_GET(self):
        if self.path == "/feed": return self.answer(500)
        with span("ok"): self.answer(200)
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
)
RATE, SECONDS = 40, 42


def case():
    start()
    address = serve("web", [sys.executable, write("app.py", APP)], "p99 under 200 ms at 40 rps")
    failed, first = Counter(), next_second() + 1

    def client():
        for i in range(RATE * SECONDS):
            time.sleep(max(0, first + i // RATE + 0.05 + 0.85 * (i % RATE) / RATE - time.time()))
            link = HTTPConnection(*address, timeout=20)
            link.request("GET", "/ok" if i % 4 else "/feed")
            status = link.getresponse().status
            failed[int(time.time())] += status != 200
            link.close()

    (thread := threading.Thread(target=client)).start()
    time.sleep(6)
    for _ in range(3):
        next_second()
        (time.sleep if CONTROL else pause_agent)(4.5)
        time.sleep(6)
    thread.join()
    time.sleep(6)
    windows = api(f"/v1/jobs/web/latency?from={first + 2}&to={first + SECONDS}&step=1")["windows"]
    short = [f"{w['errors']} of {failed[w['start']]}" for w in windows if w["coverage"] == 1 and w["errors"] + w["unread"] < failed[w["start"]] - 4]
    return not short, f"seconds that lack failures at a coverage of 1: {short}"


main(case)
