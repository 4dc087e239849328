"""A healthy gRPC service over TLS, with a span for every call, answers each of four messages in a call. Some of its calls are unknown.
Control: only the replies stream."""

import subprocess
import sys
import time

import grpc
from lib import CONTROL, TRACER, S, figures, load, main, next_second, serve, start, write

APP = (
    TRACER
    + """
import grpc, os, sys, time
from concurrent.futures import ThreadPoolExecutor
def get(request, context):
    with span("shop.Cart/Get"):
        time.sleep(float(request))
        return b"value"
def many(requests, context):
    with span("shop.Cart/Many"):
        for request in requests:
            for _ in range(int(request)):
                yield b"value"
                time.sleep(0.03)
server = grpc.server(ThreadPoolExecutor(32))
handlers = dict(Get=grpc.unary_unary_rpc_method_handler(get), Many=grpc.stream_stream_rpc_method_handler(many))
handlers["Few"] = grpc.unary_stream_rpc_method_handler(lambda request, context: many([request], context))
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", handlers)])
pair = tuple(open(sys.argv[1] + name, "rb").read() for name in ("/key", "/cert"))
server.add_secure_port("0.0.0.0:" + os.environ["PORT"], grpc.ssl_server_credentials([pair]))
server.start()
server.wait_for_termination()
"""
)


def case():
    start()
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=a && chmod 644 key", shell=True, cwd=S.tmp, check=True, capture_output=True
    )
    _, port = serve("web", [sys.executable, write("app.py", APP), S.tmp], "p99 under 500 ms at 25 rps", cpu=0.15, memory="300MiB")
    credentials = grpc.ssl_channel_credentials(open(S.tmp + "/cert", "rb").read())
    channel = grpc.secure_channel(f"127.0.0.1:{port}", credentials, [("grpc.ssl_target_name_override", "a")])
    get, many = channel.unary_unary("/shop.Cart/Get"), channel.stream_stream("/shop.Cart/Many")

    def messages():
        for _ in range(4):
            yield b"1"
            time.sleep(0.03)

    def call(_):
        return bool(list(channel.unary_stream("/shop.Cart/Few")(b"4", timeout=5) if CONTROL else many(messages(), timeout=5)))

    load(lambda _: get(b"0.001"), 20, 1)
    load(call, 5, 8)
    time.sleep(1)
    since = next_second()
    load(call, 5, 25, "web")
    told = figures("web", since, 6)
    return told["unread"] == 0 and told["coverage"] > 0.99, str(told)


main(case)
