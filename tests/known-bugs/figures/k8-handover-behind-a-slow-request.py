"""K8. Each request's span ends 100 ms after its reply, as if it wrote a log then. The agent is restarted in order under load while one slow request is open,
and its last requests count twice.
Control: the slow request is quick. Needs the OpenTelemetry SDK."""

import sys
import threading
import time
import urllib.request

from lib import CONTROL, TRACER, CannotJudge, figures, load, main, next_second, restart_agent, serve, start, write

APP = (
    TRACER
    + """
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_GET(self):
        with span("GET"): time.sleep(float(self.path[1:])); self.send_response(204); self.end_headers(); time.sleep(0.1)
http.server.ThreadingHTTPServer.request_queue_size = 128
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
)


def case():
    start()
    address = serve("web", [sys.executable, write("app.py", APP)], "p99 under 500 ms at 100 rps")

    def get(_, seconds=0):
        urllib.request.urlopen("http://%s:%d/%s" % (*address, seconds), timeout=5).close()

    load(get, 100, 2)
    time.sleep(1)
    since = next_second()
    ended = threading.Event()
    restart = threading.Timer(4, lambda: restart_agent(meanwhile=ended.wait))
    restart.start()
    threading.Timer(3, get, [0, 0 if CONTROL else 1.8]).start()
    done, _ = load(get, 100, 5)
    ended.set()
    restart.join()
    if not all(ok for _, ok in done):
        raise CannotJudge("the client saw failures")
    told = figures("web", since, 15)
    return told["count"] == len(done) + 1, "%d requests; Tailbound has %s" % (len(done) + 1, told)


main(case)
