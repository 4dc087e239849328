"""A WSGI service whose handler takes 20 ms and is traced with the OpenTelemetry SDK."""

import time
from wsgiref.types import StartResponse, WSGIEnvironment

from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.trace import SpanKind

provider = TracerProvider()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
tracer = provider.get_tracer("shop")


def app(environ: WSGIEnvironment, start_response: StartResponse) -> list[bytes]:
    with tracer.start_as_current_span("GET /key", kind=SpanKind.SERVER):
        time.sleep(0.02)
    start_response("200 OK", [("Content-Length", "2")])
    return [b"ok"]
