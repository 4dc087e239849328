"""CHK-4: a service that takes over 10 s to listen is published before the agent reads its packets.

    sudo TAILBOUND_BIN=... ./chk-4-slow-start-unwatched.py [--grpc] [--control]

The client starts as soon as the replica is an endpoint. With `--grpc` (needs `pip install grpcio`) it keeps one channel, one lookup in five is
NOT_FOUND, which is no failure, and the slow version is deployed over a sound one. `--control` has the service start in 5 s."""

import socket
import sys
import threading

from lib import CONTROL, SERVICE, Unjudged, main, need, now, say, sleep

START = 5 if CONTROL else 12
GRPC = """
import grpc, os, time
from concurrent.futures import ThreadPoolExecutor
def get(request, context):
    if request == b"absent": context.abort(grpc.StatusCode.NOT_FOUND, "no such key")
    return b"value"
time.sleep(float(os.environ["START"]))
s = grpc.server(ThreadPoolExecutor(8))
s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", dict(Get=grpc.unary_unary_rpc_method_handler(get)))])
s.add_insecure_port("0.0.0.0:" + os.environ["PORT"]); s.start(); s.wait_for_termination()
"""


def plain(c):
    began = int(now())
    ip, port = c.service(source=SERVICE.replace("server = socket", f"time.sleep({START})\nserver = socket"))[0]["address"].split(":")
    for _ in range(600):
        with socket.create_connection((ip, int(port)), 2) as link:
            link.sendall(b"GET /ok HTTP/1.1\r\nHost: web\r\n\r\n")
            assert b" 200 " in link.recv(4096)
        sleep(0.01)
    end = int(now()) + 2
    sleep(10)
    windows = c.read("s1", f"/v1/jobs/web/latency?from={began}&to={end}")["windows"]
    count, low = sum(w["count"] for w in windows), [w["start"] - began for w in windows if w["coverage"] < 1]
    say(f"the client had 600 answers, and {count} are counted; coverage stays below 1 in the seconds {low}")
    say(c.cli("s1", "report", "web"))
    return count != 600 or low


def with_grpc(c):
    try:
        import grpc
    except ImportError:
        raise Unjudged("it needs grpcio")
    job, calls = lambda: c.read("s1", "/v1/jobs/cart"), dict(good=0, bad=0)
    put = lambda start: c.put(
        "cart", command=[sys.executable, "-c", GRPC], promise="p99 under 200 ms at 50 rps", memory="200MiB", ready={"tcp": True}, env={"START": str(start)}
    )

    def client(address, listed):
        with grpc.insecure_channel(address) as channel:
            get, n = channel.unary_unary("/shop.Cart/Get"), 0
            while address in listed:
                try:
                    get(b"key" if (n := n + 1) % 5 else b"absent", timeout=5)
                    calls["good"] += 1
                except grpc.RpcError as error:
                    calls["good" if error.code() == grpc.StatusCode.NOT_FOUND else "bad"] += 1
                sleep(0.02)

    def discover(listed=set()):
        while True:
            addresses = {e["address"] for e in (c.get("s1", "/v1/jobs/cart/endpoints") or {}).get("endpoints", [])}
            for address in addresses - listed:
                listed.add(address)
                threading.Thread(target=client, args=(address, listed), daemon=True).start()
            listed &= addresses
            sleep(0.05)

    threading.Thread(target=discover, daemon=True).start()
    put(0)
    need(lambda: job()["rollout"]["state"] == "complete", 30, "version 1")
    sleep(8)
    for start in (START, START + 0.3):
        version = job()["version"]
        put(start)
        need(lambda: job()["rollout"]["state"] != "in_progress", 90, "the rollout")
        if failed := job()["version"] != version + 1 or job()["rollout"]["state"] == "failed":
            break
    for e in c.read("s1", "/v1/events?job=cart")["events"]:
        if e["kind"] in ("submitted", "rolled_out", "rollout_failed"):
            say(e["kind"], e["reason"])
    say("the client's calls:", calls)
    if calls["bad"]:
        raise Unjudged("the client saw failures")
    return failed


main(lambda c: (with_grpc if "--grpc" in sys.argv else plain)(c.build(servers=1, hosts=1)))
