"""YL-5. Traefik, set up as routing.md says, in front of a job with protocol = "grpc". Needs grpcio and traefik.
--control: Traefik's file names the same replica as h2c://."""

import collections
import json
import subprocess
import sys
import time

import grpc
from lib import CONTROL, CannotJudge, say
from proxies import main

SERVER = r"""
import grpc, os
from concurrent.futures import ThreadPoolExecutor
s = grpc.server(ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler("shop.Cart", {"Get": grpc.unary_unary_rpc_method_handler(lambda body, _: body)})])
s.add_insecure_port("0.0.0.0:" + os.environ["PORT"]); s.start(); s.wait_for_termination()
"""


def case(c):
    c.up()
    c.apply(
        dict(
            name="cart",
            command=[sys.executable, c.file("cart.py", SERVER)],
            protocol="grpc",
            ready=dict(tcp=True),
            cpu=0.1,
            memory="256MiB",
            **{"class": "reserved"},
        ),
        "--wait",
    )
    direct = c.endpoints("cart")[0]["address"]
    say("discovery gives", c.get("/v1/discovery/traefik"))
    routers = c.file(
        "routers.yml",
        json.dumps(
            dict(
                http=dict(
                    routers=dict(cart=dict(rule="PathPrefix(`/`)", service="own" if CONTROL else "cart@http")),
                    services=dict(own=dict(loadBalancer=dict(servers=[dict(url=f"h2c://{direct}")]))),
                )
            )
        ),
    )
    config = c.file(
        "traefik.yml",
        json.dumps(
            {
                "global": dict(checkNewVersion=False, sendAnonymousUsage=False),
                "entryPoints": dict(web=dict(address="127.0.0.1:8080")),
                "providers": dict(
                    file=dict(filename=routers),
                    http=dict(endpoint=c.urls() + "/v1/discovery/traefik", pollInterval="1s", headers=dict(Authorization=f"Bearer {c.token}")),
                ),
            }
        ),
    )
    c.running["traefik"] = subprocess.Popen(["traefik", "--configFile", config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(8)

    def calls(address):
        get, errors = grpc.insecure_channel(address).unary_unary("/shop.Cart/Get"), collections.Counter()
        for _ in range(20):
            try:
                get(b"x", timeout=3)
            except grpc.RpcError as error:
                errors[error.details()] += 1
        return errors

    if errors := calls(direct):
        raise CannotJudge(errors)
    errors = calls("127.0.0.1:8080")
    return errors and f"{errors.total()} of 20 calls through Traefik failed, and none straight to the replica: {dict(errors)}"


main(case)
