"""XL-6: while one gRPC job hangs with 1,100 calls waiting, the proxy cancels calls to another, guaranteed job.

The hung job's replica is stopped with SIGSTOP. The healthy job gets bursts of 250 calls of 100 kB, well within its promised rate.
--control leaves the other job running. --gateway uses a gateway in place of the host's router. Needs grpcio.
"""

import asyncio
import collections
import os
import signal
import sys
import time

from grpc_calls import burst, channel, failed, put, serve
from lib import CONTROL, CannotJudge, say
from proxies import main


def case(c):
    c.up()
    gateway = c.gateway("g1")
    serve(c, "shop", promise="p99 under 2 s at 500 rps")
    serve(c, "files", promise="p99 under 2 s at 500 rps")
    to = {name: gateway if "--gateway" in sys.argv else c.router(name) for name in ("shop", "files")}
    time.sleep(1)

    async def run():
        before = await burst(to["shop"], "shop", 250, 100_000)
        links = [channel(to["files"], "files") for _ in range(4)]
        pid = [int(await link.unary_unary("/Store/Pid")(b"")) for link in links][0]
        if not CONTROL:
            os.kill(pid, signal.SIGSTOP)
        try:
            waiting = []
            for i in range(1100 + 100):  # The replica's kernel and windows take the first few.
                waiting.append(asyncio.create_task(put(links[i % 4], 100_000)))
                if i % 20 == 0:
                    await asyncio.sleep(0.05)
            during = collections.Counter()
            for _ in range(4):
                await asyncio.sleep(1)
                during += await burst(to["shop"], "shop", 250, 100_000)
        finally:
            os.kill(pid, signal.SIGCONT)
        return before, during, collections.Counter(await asyncio.gather(*waiting))

    before, during, other = asyncio.run(run())
    say("shop before:", dict(before))
    say("shop meanwhile:", dict(during))
    say("files:", dict(other))
    if failed(before):
        raise CannotJudge("calls failed before the trigger")
    if failed(during):
        return f"{failed(during)} of {sum(during.values())} calls to the healthy job failed"


main(case)
