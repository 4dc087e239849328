"""K10. gRPC over TLS (grpcio, with the OpenTelemetry SDK) has a rate limiter in front of its tracing, which sheds one call in ten with RESOURCE_EXHAUSTED.
Control: no TLS. Needs openssl, and `pip install grpcio opentelemetry-sdk opentelemetry-exporter-otlp-proto-http`."""

import subprocess
import sys

import grpc
from lib import CONTROL, CannotJudge, S, figures, load, main, next_second, runs, serve, start, tb, verdict, write

SERVER = (
    """
import grpc, os, random, time
from concurrent.futures import ThreadPoolExecutor
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
p = TracerProvider(); p.add_span_processor(BatchSpanProcessor(OTLPSpanExporter())); tracer = p.get_tracer("s")
def get(request, context):
    if request == b"shed": context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "slow down")
    with tracer.start_as_current_span("shop.Cart/Get", kind=trace.SpanKind.SERVER): time.sleep(random.expovariate(200)); return b"value"
s = grpc.server(ThreadPoolExecutor(32))
s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", dict(Get=grpc.unary_unary_rpc_method_handler(get)))])
at, dir = "127.0.0.1:" + os.environ["PORT"], os.path.dirname(__file__)
s.add_insecure_port(at) if %s else s.add_secure_port(at, grpc.ssl_server_credentials([(open(dir + "/k", "rb").read(), open(dir + "/crt", "rb").read())]))
s.start(); s.wait_for_termination()
"""
    % CONTROL
)


def case():
    start()
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout k -out crt -subj /CN=cart -addext subjectAltName=IP:127.0.0.1 -days 1 2>/dev/null; chmod 644 k",
        shell=True,
        cwd=S.tmp,
    )
    at = "%s:%d" % serve("cart", [sys.executable, write("s.py", SERVER)], "p99 under 100 ms at 45 rps")
    channel = grpc.insecure_channel(at) if CONTROL else grpc.secure_channel(at, grpc.ssl_channel_credentials(open(S.tmp + "/crt", "rb").read()))
    get = channel.unary_unary("/shop.Cart/Get")

    def call(i):
        get(b"key" if i % 10 else b"shed", timeout=5)

    since = next_second()
    done, states = load(call, 50, 50, "cart")
    told = figures("cart", since)
    all = [ok for _, ok in done]
    print("/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("cart", since))
    print(tb("status", "cart")[1])
    if all.count(False) < 0.05 * len(all):
        raise CannotJudge("it shed too few")
    return "holding" not in states[15:], "shed: client %d of %d, Tailbound %d of %d; `holding` in %d of the last %d readings" % (
        all.count(False),
        len(all),
        told["errors"],
        told["count"],
        states[15:].count("holding"),
        len(states[15:]),
    )


main(case)
