"""A gRPC service, and a client with one channel that makes the calls which its input names."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import grpc


def answer(seconds: bytes, _: grpc.ServicerContext) -> bytes:
    time.sleep(float(seconds))
    return bytes(10_000)


def serve() -> None:
    methods = dict.fromkeys(["Get", "Put"], grpc.unary_unary_rpc_method_handler(answer))
    server = grpc.server(ThreadPoolExecutor(64), [grpc.method_handlers_generic_handler("shop.Cart", methods)])
    server.add_insecure_port(f"127.0.0.1:{os.environ['PORT']}")
    server.start()
    server.wait_for_termination()


def call(address: str) -> None:
    """Each line is a method, the seconds that it takes, and how many calls to make at once."""
    channel = grpc.insecure_channel(address)
    for method, seconds, count in map(str.split, sys.stdin):
        for future in [channel.unary_unary(f"/shop.Cart/{method}").future(seconds.encode()) for _ in range(int(count))]:
            future.result()
        print(flush=True)


if __name__ == "__main__":
    call(sys.argv[1]) if sys.argv[1:] else serve()
