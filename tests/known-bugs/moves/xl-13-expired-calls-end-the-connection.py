"""XL-13: after a pause of 3 s, a gateway closes a gRPC client's connection, and the quiet stream on it, because other calls had timed out.

The client makes 200 calls a second with a deadline of 0.5 s, and keeps one stream open on the same channel.
--control gives the calls 30 s, and pauses the gateway all the same. Needs grpcio.
"""

import asyncio
import collections
import contextlib
import signal
import time

import grpc
from grpc_calls import channel, put, serve
from lib import CONTROL, CannotJudge, say
from proxies import main


def case(c):
    c.up()
    gateway = c.gateway("g1")
    serve(c, "shop", **{"class": "reserved"})
    time.sleep(1)

    async def run():
        link = channel(gateway, "shop")
        stream = link.stream_unary("/Store/Load")()
        await stream.write(b"first")
        if await put(link, 0) != "ok":
            raise CannotJudge("calls failed before the trigger")
        c.signal("g1", signal.SIGSTOP)
        calls = []
        for _ in range(600):
            calls.append(asyncio.create_task(put(link, 10, 30 if CONTROL else 0.5)))
            await asyncio.sleep(0.005)
        c.signal("g1", signal.SIGCONT)
        say(dict(collections.Counter(await asyncio.gather(*calls))))
        await asyncio.sleep(1)
        with contextlib.suppress(asyncio.InvalidStateError, grpc.aio.AioRpcError):
            await stream.write(b"second")
            await stream.done_writing()
        if (code := await stream.code()) != grpc.StatusCode.OK:
            return f"the open stream ended with {code.name}: {await stream.details()}"

    return asyncio.run(run())


main(case)
