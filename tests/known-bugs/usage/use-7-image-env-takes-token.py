"""An image's ENV names a collector for traces, OTEL_EXPORTER_OTLP_TRACES_ENDPOINT, and its job has a promise. The manual: a promise's traces
always come to the agent, and the task's token never goes to your collector. The container prints its variables, and Python's real exporter,
run under exactly those, shows where spans and token go. Needs podman, runc, busybox. --control: the job's `env` names the collector."""

import http.server
import re
import subprocess
import sys
import threading
import time

from hostlib import CONTROL, busybox_image, main, say, sh, shell_job

NAME, URL, GOT = "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", "http://127.0.0.1:4318/v1/traces", []
SDK = """
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
p = TracerProvider(); p.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
for n in range(50): p.get_tracer("shop").start_span("GET /", kind=trace.SpanKind.SERVER).end()
p.shutdown()
"""


class Collector(http.server.BaseHTTPRequestHandler):
    def log_message(self, *a):
        pass

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        GOT.append(self.headers.get("x-tailbound-token"))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


def case(c):
    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 4318), Collector).serve_forever, daemon=True).start()
    image = busybox_image(c.root, "localhost/shop:1")
    if not CONTROL:
        sh("podman", "import", "-q", "--change", f"ENV {NAME}={URL}", c.root + "/image.tar", image := "localhost/shop:2")
    c.up("h1")
    c.apply(shell_job("shop", "busybox env; exec sleep 999", image=image, promise="p99 under 100 ms at 10 rps", env={NAME: URL} if CONTROL else {}))
    env = dict(re.findall(r"(OTEL_\w+)=(.*)", c.must("logs", "shop")))
    subprocess.run([sys.executable, "-c", SDK], env=env, check=True)
    time.sleep(7)
    counted = sum(w["count"] for w in c.api("/v1/jobs/shop/latency?source=spans")["windows"])
    say(f"the agent counted {counted} of 50 spans; the collector got {len(GOT)} exports, {sum(map(bool, GOT))} with the task's token")
    return counted != 50 or any(GOT)


main(case)
