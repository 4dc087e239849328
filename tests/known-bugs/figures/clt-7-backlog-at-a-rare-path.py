"""Thirty requests queue for over 1 s at a traced service, on a path that has had none, and then it stands still for 3 s, exporter and all.
They are taken for long polls. Control: that path has had traced requests before."""

import sys
import urllib.request

from lib import CONTROL, TRACER, CannotJudge, figures, load, main, next_second, seen, serve, start, write

APP = """
import ctypes, http.server, os, threading, time
arrived = threading.Barrier(30)
class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_GET(self):
        stalls = self.headers["Stall"] == "1"
        if stalls: arrived.wait(); time.sleep(1)
        with span("GET"):
            self.send_response(204); self.end_headers()
        # A call through PyDLL keeps the interpreter's lock, so no span is sent meanwhile.
        if stalls and arrived.wait() == 0: ctypes.PyDLL(None).sleep(3)
http.server.ThreadingHTTPServer.request_queue_size = 128
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""


def case():
    start()
    at = serve("web", [sys.executable, write("app.py", TRACER + APP)], "p99 under 300 ms at 50 rps")

    def get(path, stall=0):
        urllib.request.urlopen(urllib.request.Request("http://%s:%d/%s" % (*at, path), headers=dict(Stall=str(stall))), timeout=20).close()

    load(lambda _: get("report" if CONTROL else "item"), 20, 5)
    since = next_second()
    client = seen(load(lambda i: get("report", 1) if i < 30 else get("item"), 100, 1)[0], 0.3)
    if client["errors"] or not 30 <= client["missed"] <= 33:
        raise CannotJudge(client)
    told = figures("web", since, wait=8)
    return told["missed"] + told["unread"] >= 24, f"30 requests were late. Tailbound: {told}"


main(case)
