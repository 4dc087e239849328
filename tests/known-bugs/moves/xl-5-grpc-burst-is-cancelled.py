"""XL-5: an otherwise idle router or gateway cancels half of a burst of 2,000 gRPC calls, if each carries 100 kB.

The manual allows a router 30,000 requests in progress and a gateway 10,000. The same burst succeeds when it is sent straight to the replica.
--control sends 20 kB in each call. Needs grpcio.
"""

import asyncio

from grpc_calls import burst, failed, serve
from lib import CONTROL, CannotJudge, say
from proxies import main

CALLS, SIZE = 2000, 20_000 if CONTROL else 100_000


def case(c):
    c.up()
    gateway = c.gateway("g1")
    serve(c, "shop", **{"class": "reserved"})
    ways = dict(direct=("127.0.0.1", c.ports("shop")[0]), router=c.router("shop"), gateway=gateway)

    async def run():
        return {way: await burst(address, "shop", CALLS, SIZE) for way, address in ways.items()}

    outcomes = asyncio.run(run())
    for way, counts in outcomes.items():
        say(way, dict(counts))
    if failed(outcomes["direct"]):
        raise CannotJudge("the service itself cannot take the burst")
    if lost := {way: failed(counts) for way, counts in outcomes.items() if failed(counts)}:
        return f"of {CALLS} calls, these failed: {lost}"


main(case)
