"""The standard library's HTTP/1.1 server, which writes headers and body separately.

The argument `nodelay` sets TCP_NODELAY. The span of GET /events ends with its first event.
"""

import os
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import SpanKind

provider = TracerProvider()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
tracer = provider.get_tracer("shop")


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = "nodelay" in sys.argv

    def do_GET(self) -> None:
        events = 3 if self.path == "/events" else 1
        with tracer.start_as_current_span("GET", kind=SpanKind.SERVER):
            self.send_response(200)
            self.send_header("Content-Length", str(2 * events))
            self.end_headers()
            self.wfile.write(b"ok")
        for _ in range(events - 1):
            time.sleep(0.1)
            self.wfile.write(b"ok")

    def log_message(self, format: str, *args: object) -> None:
        pass


ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
