"""CON-4. Two operations share a path, as in GraphQL, and `spans.include` names the span of the rarer. Half of its requests hang until
their clients leave, and are left out like most at that path. Control: it has a path of its own. Needs the OpenTelemetry SDK."""

import sys
import time
import urllib.request

from lib import CONTROL, TRACER, figures, load, main, next_second, seen, serve, start, write

APP = (
    TRACER
    + """
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_GET(self):
        with span("checkout" if "checkout" in self.path else "browse"):
            if "stuck" in self.path: time.sleep(999)
            self.send_response(204); self.end_headers()
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
)


def case():
    start()
    address = serve("web", [sys.executable, write("app.py", APP)], "p99 under 300 ms at 20 rps", spans=dict(include=["checkout"]))
    checkout = "/own?checkout" if CONTROL else "/api?checkout"

    def get(i):
        path = {4: checkout, 9: checkout + "&stuck"}.get(i % 10, "/api?browse")
        urllib.request.urlopen("http://%s:%d%s" % (*address, path), timeout=1).close()

    load(lambda i: get(i % 5), 20, 3)
    time.sleep(1)
    since = next_second()
    client, told = seen(load(get, 20, 5)[0], 0.3), figures("web", since)
    return told["missed"] + told["unread"] >= client["missed"] / 2, f"the client has {client}, and Tailbound {told}"


main(case)
