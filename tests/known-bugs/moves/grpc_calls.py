"""A gRPC service and a client for it, both of grpcio."""

import asyncio
import collections
import sys

import grpc

SERVER = r"""
import asyncio, grpc, os
async def put(request, _): await asyncio.sleep(0.005); return b"ok"
async def pid(request, _): return str(os.getpid()).encode()
async def load(records, _):
    count = 0
    async for record in records:
        count += 1
        if record.startswith(b"wait"): await asyncio.sleep(float(record[4:]))
    return str(count).encode()
async def main():
    # By default the library itself cancels calls once 1,000 are waiting.
    server = grpc.aio.server(options=[("grpc.server.max_pending_requests", 100000), ("grpc.server.max_pending_requests_hard_limit", 100000)])
    unary = grpc.unary_unary_rpc_method_handler
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Store", dict(Put=unary(put), Pid=unary(pid), Load=grpc.stream_unary_rpc_method_handler(load)))])
    server.add_insecure_port("0.0.0.0:" + os.environ["PORT"]); await server.start(); await server.wait_for_termination()
asyncio.run(main())
"""


def serve(c, name, **fields):
    c.apply(
        dict(
            name=name,
            command=[sys.executable, c.file("server.py", SERVER)],
            protocol="grpc",
            cpu=0.5,
            memory="800MiB",
            ready=dict(tcp=True),
            expose=dict(host=f"{name}.example"),
        )
        | fields,
        "--wait",
    )


def channel(address, name):
    return grpc.aio.insecure_channel("%s:%d" % address, options=[("grpc.use_local_subchannel_pool", 1), ("grpc.default_authority", f"{name}.example")])


async def put(channel, size, timeout=30):
    try:
        await channel.unary_unary("/Store/Put")(b"x" * size, timeout=timeout)
        return "ok"
    except grpc.aio.AioRpcError as error:
        return f"{error.code().name}: {error.details()}"


async def burst(address, name, calls, size, channels=4):
    """Makes so many calls at once, and counts their outcomes."""
    links = [channel(address, name) for _ in range(channels)]
    for link in links:
        await put(link, 0)
    outcomes = collections.Counter(await asyncio.gather(*[put(links[i % channels], size) for i in range(calls)]))
    for link in links:
        await link.close()
    return outcomes


def failed(outcomes):
    return sum(outcomes.values()) - outcomes["ok"]
