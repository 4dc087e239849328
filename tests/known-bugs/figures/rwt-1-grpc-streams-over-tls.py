"""A healthy gRPC service over TLS, with a span for every call, answers each with a stream of four messages. Some of its calls are unknown.
Control: unary calls that take as long."""

import subprocess
import sys
import time

import grpc
from lib import CONTROL, S, figures, load, main, next_second, serve, start, write

APP = """
import grpc, os, sys, time
from concurrent.futures import ThreadPoolExecutor
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
provider = TracerProvider()
provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
def span(): return provider.get_tracer("a").start_as_current_span("shop.Cart/Get", kind=trace.SpanKind.SERVER)
def get(request, context):
    with span():
        time.sleep(float(request))
        return b"value"
def many(request, context):
    with span():
        for _ in range(4):
            yield b"value"
            time.sleep(0.03)
server = grpc.server(ThreadPoolExecutor(32))
handlers = dict(Get=grpc.unary_unary_rpc_method_handler(get), Many=grpc.unary_stream_rpc_method_handler(many))
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", handlers)])
pair = tuple(open(sys.argv[1] + name, "rb").read() for name in ("/key", "/cert"))
server.add_secure_port("0.0.0.0:" + os.environ["PORT"], grpc.ssl_server_credentials([pair]))
server.start()
server.wait_for_termination()
"""


def case():
    start()
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=a && chmod 644 key", shell=True, cwd=S.tmp, check=True, capture_output=True
    )
    _, port = serve("web", [sys.executable, write("app.py", APP), S.tmp], "p99 under 500 ms at 25 rps", cpu=0.15, memory="300MiB")
    credentials = grpc.ssl_channel_credentials(open(S.tmp + "/cert", "rb").read())
    channel = grpc.secure_channel(f"127.0.0.1:{port}", credentials, [("grpc.ssl_target_name_override", "a")])
    get, many = channel.unary_unary("/shop.Cart/Get"), channel.unary_stream("/shop.Cart/Many")

    def call(_):
        return bool(get(b"0.12", timeout=5) if CONTROL else list(many(b"", timeout=5)))

    load(lambda _: get(b"0.001"), 20, 1)
    load(call, 5, 8)
    time.sleep(1)
    since = next_second()
    load(call, 5, 25, "web")
    told = figures("web", since, 6)
    return told["unread"] == 0 and told["coverage"] > 0.99, str(told)


main(case)
