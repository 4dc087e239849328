"""K10. A gRPC service over TLS sheds one call in ten before its span begins, and its client sends ten calls at a time on one channel.
Control: the calls come one at a time. Needs grpcio, the OpenTelemetry SDK and openssl."""

import subprocess
import sys

import grpc
from lib import CONTROL, TRACER, CannotJudge, S, figures, load, main, next_second, runs, serve, start, write

APP = (
    TRACER
    + """
import grpc, os, sys, time
from concurrent.futures import ThreadPoolExecutor
def get(request, context):
    if request == b"shed": context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "slow down")
    with span("shop.Cart/Get"):
        time.sleep(0.005)
        return b"value"
server = grpc.server(ThreadPoolExecutor(32))
server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", dict(Get=grpc.unary_unary_rpc_method_handler(get)))])
pair = tuple(open(sys.argv[1] + name, "rb").read() for name in ("/key", "/cert"))
server.add_secure_port("127.0.0.1:" + os.environ["PORT"], grpc.ssl_server_credentials([pair]))
server.start()
server.wait_for_termination()
"""
)


def case():
    start()
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=a && chmod 644 key", shell=True, cwd=S.tmp, check=True, capture_output=True
    )
    address = serve("cart", [sys.executable, write("app.py", APP), S.tmp], "p99 under 500 ms at 45 rps")
    credentials = grpc.ssl_channel_credentials(open(S.tmp + "/cert", "rb").read())
    get = grpc.secure_channel("%s:%d" % address, credentials, [("grpc.ssl_target_name_override", "a")]).unary_unary("/shop.Cart/Get")
    together, shed = 1 if CONTROL else 10, []

    def burst(i):
        calls = [get.future(b"key" if n % 10 else b"shed", timeout=5) for n in range(i * together, (i + 1) * together)]
        shed.extend(call for call in calls if call.exception())

    since = next_second()
    _, states = load(burst, 50 / together, 30, "cart")
    told = figures("cart", since)
    if len(shed) < 100:
        raise CannotJudge("it shed too few")
    return told["errors"] + told["unread"] >= len(shed) / 2, "%d of 1500 were shed; Tailbound has %s; states: %s" % (len(shed), told, runs(states))


main(case)
