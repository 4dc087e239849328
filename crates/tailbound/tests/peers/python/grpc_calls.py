"""A gRPC service, and a client that checks it through a router. Neither knows of the router."""

import os
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc


def who(_: bytes, context: grpc.ServicerContext) -> bytes:
    context.set_trailing_metadata((("note", "kept"),))
    return os.environ["TAILBOUND_TASK_INDEX"].encode()


def refuse(_: bytes, context: grpc.ServicerContext) -> bytes:
    context.abort(grpc.StatusCode.NOT_FOUND, "no such café")
    return b""


def echo(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
    yield from requests


def crash(_: bytes, __: grpc.ServicerContext) -> Iterator[bytes]:
    yield b"half"
    time.sleep(0.2)
    os._exit(1)


def serve() -> None:
    methods = {
        "Who": grpc.unary_unary_rpc_method_handler(who),
        "Refuse": grpc.unary_unary_rpc_method_handler(refuse),
        "Echo": grpc.stream_stream_rpc_method_handler(echo),
        "Crash": grpc.unary_stream_rpc_method_handler(crash),
    }
    server = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("t.T", methods)])
    server.add_insecure_port(f"127.0.0.1:{os.environ['PORT']}")
    server.start()
    server.wait_for_termination()


def call() -> None:
    check(grpc.insecure_channel(os.environ["ADDRESS_BACK_END"]))


def call_gateway() -> None:
    address, host, authority = sys.argv[2:]
    trust = grpc.ssl_channel_credentials(authority.encode())
    check(grpc.secure_channel(address, trust, [("grpc.ssl_target_name_override", host)]))


def check(channel: grpc.Channel) -> None:
    seen: set[bytes] = set()
    while len(seen) < 2:
        replica, outcome = channel.unary_unary("/t.T/Who").with_call(b"", timeout=30)
        assert ("note", "kept") in outcome.trailing_metadata()
        seen.add(replica)

    refused = channel.unary_unary("/t.T/Refuse").future(b"")
    assert (refused.code(), refused.details()) == (grpc.StatusCode.NOT_FOUND, "no such café")

    pieces = [bytes([number]) * 1_000_000 for number in range(20)]
    assert list(channel.stream_stream("/t.T/Echo")(iter(pieces))) == pieces

    broken = channel.unary_stream("/t.T/Crash")(b"")
    assert next(broken) == b"half"
    assert broken.code() != grpc.StatusCode.OK
    for _ in range(20):
        channel.unary_unary("/t.T/Who")(b"", timeout=30)
    print("all is well")


if __name__ == "__main__":
    {"serve": serve, "call": call, "call-gateway": call_gateway}[sys.argv[1]]()
