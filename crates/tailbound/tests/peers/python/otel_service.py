"""A service that uses the OpenTelemetry SDK as its manual shows, and configures none of it.

POST a JSON list of [nanoseconds, failed], and it ends a request of each length. GET gives its
environment.
"""

import json
import os
import sys
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "packages"))

from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import SpanKind, StatusCode, set_span_in_context

if sys.argv[1] == "grpc":
    from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter
else:
    from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter  # type: ignore[assignment]

provider = TracerProvider()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
tracer = provider.get_tracer("shop")


def record(name: str, nanoseconds: int, failed: bool) -> None:
    end = time.time_ns()
    span = tracer.start_span(name, kind=SpanKind.SERVER, start_time=end - nanoseconds)
    tracer.start_span("query", set_span_in_context(span), SpanKind.CLIENT).end()
    if failed:
        span.set_status(StatusCode.ERROR)
    span.end(end)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.answer(dict(os.environ))

    def do_POST(self) -> None:
        requests = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        for nanoseconds, failed in requests:
            record("GET /cart", nanoseconds, failed)
        record("GET /health", 10**9, False)
        self.answer(len(requests))

    def answer(self, value: object) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())


HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
