"""A gRPC service (grpcio, no TLS) keeps one channel open to its client, and the agent is restarted in order, as for an upgrade. The traffic does not change.
`notfound`: one lookup in five answers NOT_FOUND, which blames the caller. `exclude`: one call in five is a 500 ms long poll that `spans.exclude` names.
With a second argument, `token`, there is no restart, and each call carries a token of 4 kB, from the first on.
Control: no restart, and no token. Needs `pip install grpcio`."""

import os
import sys
import time

import grpc
from lib import ARGS, CONTROL, CannotJudge, figures, load, main, next_second, restart_agent, runs, serve, start, write

MODE, TOKEN = (ARGS or ["notfound"])[0], "token" in ARGS and not CONTROL
META = [("authorization", "Bearer " + os.urandom(2000).hex())] * TOKEN
SERVER = """
import grpc, os, time
from concurrent.futures import ThreadPoolExecutor
def get(request, context):
    if request == b"absent": context.abort(grpc.StatusCode.NOT_FOUND, "no such key")
    return b"value"
def watch(request, context): time.sleep(0.5); return b"nothing new"
s = grpc.server(ThreadPoolExecutor(32))
s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", dict(Get=grpc.unary_unary_rpc_method_handler(get), Watch=grpc.unary_unary_rpc_method_handler(watch)))])
s.add_insecure_port("127.0.0.1:" + os.environ["PORT"]); s.start(); s.wait_for_termination()
"""


def case():
    start()
    host, port = serve(
        "cart", [sys.executable, write("s.py", SERVER)], "p99 under 100 ms at 30 rps", spans=dict(exclude=["shop.Cart/Watch"]) if MODE == "exclude" else None
    )
    channel = grpc.insecure_channel("%s:%d" % (host, port))
    get, watch = channel.unary_unary("/shop.Cart/Get"), channel.unary_unary("/shop.Cart/Watch")

    def call(i):
        if i % 5:
            return get(b"key", timeout=5, metadata=META) == b"value"
        if MODE == "exclude":
            return watch(b"key", timeout=5, metadata=META) == b"nothing new"
        try:
            get(b"absent", timeout=5, metadata=META)
            return False
        except grpc.RpcError as e:
            return e.code() == grpc.StatusCode.NOT_FOUND

    def phase(name):
        since = next_second()
        done, states = load(call, 40, 20, "cart")
        told = figures("cart", since, 3)
        if not all(ok for _, ok in done):
            raise CannotJudge("the client saw failures")
        print(name, told, "\n  states:", runs(states))
        return told

    before = phase("before:")
    if TOKEN:
        return before["missed"] <= 8, "late or failed: %d of %d, at coverage %s" % (before["missed"], before["count"], before["coverage"])
    if not CONTROL:
        restart_agent()
    time.sleep(6)
    after = phase("after: ")
    if before["missed"] > 8:
        raise CannotJudge("it was late before")
    return after["missed"] <= 8, "late or failed: %d of %d before, %d of %d after, at coverage %s" % (
        before["missed"],
        before["count"],
        after["missed"],
        after["count"],
        after["coverage"],
    )


main(case)
