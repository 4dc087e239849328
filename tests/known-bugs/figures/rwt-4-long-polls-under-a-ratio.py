"""RWT-4. One request in ten is a long poll that is never traced, at a job whose sampler keeps a share of the traces. They count as late.
Control: the sampler is `parentbased_always_on`. Needs the OpenTelemetry SDK."""

import sys
import urllib.request

from lib import CONTROL, TRACER, figures, load, main, next_second, serve, start, write

APP = (
    TRACER
    + """
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def answer(self): self.send_response(204); self.end_headers()
    def do_GET(self):
        if self.path == "/poll": time.sleep(1); return self.answer()
        with span("GET"): self.answer()
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
)


def case():
    start()
    env = dict(OTEL_TRACES_SAMPLER="parentbased_always_on" if CONTROL else "parentbased_traceidratio", OTEL_TRACES_SAMPLER_ARG="0.9")
    address = serve("web", [sys.executable, write("app.py", APP)], "p99 under 300 ms at 20 rps", env=env)

    def get(i):
        urllib.request.urlopen("http://%s:%d/%s" % (*address, "item" if i % 10 else "poll"), timeout=5).close()

    load(get, 20, 5)
    since = next_second()
    load(get, 20, 20)
    told = figures("web", since)
    return told["over"] <= 4, "40 long polls beside 360 requests; Tailbound has %s" % told


main(case)
