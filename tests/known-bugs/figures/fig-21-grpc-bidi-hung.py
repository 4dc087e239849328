"""A gRPC service (grpcio) hangs on one call in four: those of a two-way stream, whose client sends a message, waits for the first answer and cancels the call after 1 s. The target is 100 ms.
Control: the client closes its side after its message. Needs `pip install grpcio`."""

import sys
import threading
import time

import grpc
from lib import CONTROL, figures, load, main, next_second, runs, seen, serve, start, verdict, write

SERVER = """
import grpc, os, time
from concurrent.futures import ThreadPoolExecutor
def chat(requests, context): next(requests); time.sleep(2); yield b"too late"
s = grpc.server(ThreadPoolExecutor(32))
s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", dict(Get=grpc.unary_unary_rpc_method_handler(lambda r, c: b"v"), Chat=grpc.stream_stream_rpc_method_handler(chat)))])
s.add_insecure_port("127.0.0.1:" + os.environ["PORT"]); s.start(); s.wait_for_termination()
"""


def case():
    start()
    channel = grpc.insecure_channel("%s:%d" % serve("cart", [sys.executable, write("s.py", SERVER)], "p99 under 100 ms at 15 rps"))
    get, chat = channel.unary_unary("/shop.Cart/Get"), channel.stream_stream("/shop.Cart/Chat")

    def messages():
        yield b"hello"
        time.sleep(0 if CONTROL else 2)

    def call(i):
        if i % 4:
            return get(b"k", timeout=1)
        answers = chat(messages())
        timer = threading.Timer(1, answers.cancel)
        timer.start()
        return next(answers)

    since = next_second()
    done, states = load(call, 20, 30, "cart")
    time.sleep(10)
    client, told = seen(done, 0.1), figures("cart", since)
    print("client:", client, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("cart", since))
    return told["missed"] >= 0.9 * client["missed"], "failed: client %d of %d, Tailbound %d of %d" % (
        client["missed"],
        client["count"],
        told["missed"],
        told["count"],
    )


main(case)
