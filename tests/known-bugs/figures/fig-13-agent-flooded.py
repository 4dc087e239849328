"""What Redis pipelines do to the agent.
`stall`: a Redis is held up by one slow command, while 2,000 connections each pipeline 16,000 PINGs (96 kB). The agent needs about 4 GiB for that. Its memory, the age of its
host's measurements and the state of a healthy neighbour's promise are watched.
`pool`: a healthy Redis gets one pipeline of 9,000 PINGs a second, each on another connection of a pool. Control: 16 PINGs for each connection. Needs redis-server and node."""

import http.client
import resource
import shutil
import socket
import threading
import time

from lib import ARGS, CONTROL, api, load, main, node, runs, seen, serve, start

MODE = (ARGS or ["stall"])[0]


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    start()
    host, port = serve(
        "cache", [shutil.which("redis-server"), "--port", "${PORT}", "--save", "", "--enable-debug-command", "yes"], "p99 under 100 ms at 9000 rps"
    )
    pid = node("agent")["pid"]
    rss = lambda: int(open("/proc/%d/statm" % pid).read().split()[1]) * 4096 >> 20
    cpu = lambda: sum(map(int, open("/proc/%d/stat" % pid).read().split()[13:15])) / 100
    socks = [socket.create_connection((host, port)) for _ in range(150 if MODE == "pool" else 2000)]
    socks[0].sendall(b"PING\r\n" * 1000)
    time.sleep(1)
    before = rss()
    if MODE == "pool":
        for s in socks[1:]:
            n = 16 if CONTROL else 9000
            s.sendall(b"PING\r\n" * n)
            s.recv(7 * n, socket.MSG_WAITALL)
            time.sleep(1)
        time.sleep(10)
        return rss() <= 128, "agent %d -> %d MiB, with nothing in flight" % (before, rss())
    web = serve(
        "web", [shutil.which("node"), "-e", "require('http').createServer((q, r) => r.end('ok')).listen(process.env.PORT)"], "p99 under 200 ms at 10 rps"
    )

    def get(i):
        c = http.client.HTTPConnection(*web, timeout=5)
        c.request("GET", "/")
        c.getresponse().read()
        c.close()

    load(get, 12, 8)
    out = []
    t = threading.Thread(target=lambda: out.extend(load(get, 12, 65, "web")))
    t.start()
    socks[0].sendall(b"DEBUG SLEEP 70\r\n")
    time.sleep(0.2)
    for s in socks[1:]:
        s.sendall(b"PING\r\n" * (16 if CONTROL else 16000))
        time.sleep(0.012)
    most, oldest, t0, c = 0, 0, time.time(), cpu()
    while t.is_alive():
        h = api("/v1/hosts/host-1")
        h = h.get("host", h)
        most, oldest = max(most, rss()), max(oldest, h["measurement_age_ms"] or 0)
        time.sleep(0.25)
    print("the neighbour's client:", seen(out[0], 0.2), "\nits states:", runs(out[1]))
    return most - before < 300 and oldest < 3000, "agent %d -> %d MiB, %.2f cores; oldest measurement %d ms" % (
        before,
        most,
        (cpu() - c) / (time.time() - t0),
        oldest,
    )


main(case)
