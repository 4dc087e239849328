"""A gRPC channel outlives an orderly restart of the agent, at a job that excludes its health check. While no agent runs, it has its first call of another method.
Later half of its calls take 400 ms, against a target of 100 ms.
Control: no such call. Needs grpcio."""

import sys

import grpc
from lib import CONTROL, load, main, restart_agent, runs, serve, start, write

SERVER = """
import grpc, os, time
from concurrent.futures import ThreadPoolExecutor
def get(request, context): time.sleep(float(request)); return b"value"
s = grpc.server(ThreadPoolExecutor(32))
s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", dict.fromkeys(["Get", "Put"], grpc.unary_unary_rpc_method_handler(get)))])
s.add_insecure_port("127.0.0.1:" + os.environ["PORT"]); s.start(); s.wait_for_termination()
"""


def case() -> tuple[bool, str]:
    start()
    address = serve("cart", [sys.executable, write("s.py", SERVER)], "p99 under 100 ms at 50 rps", spans=dict(exclude=["grpc.health.v1.Health/Check"]))
    channel = grpc.insecure_channel("%s:%d" % address)
    get, put = channel.unary_unary("/shop.Cart/Get"), channel.unary_unary("/shop.Cart/Put")
    load(lambda i: get(b"0", timeout=5), 40, 3)
    restart_agent(meanwhile=lambda: (get if CONTROL else put)(b"0", timeout=5))
    load(lambda i: get(b"0", timeout=5), 40, 14)
    _, states = load(lambda i: get(b"0.4" if i % 2 else b"0", timeout=5), 40, 15, "cart")
    return "broken" in states, "half of the calls were late; states: %s" % runs(states)


main(case)
