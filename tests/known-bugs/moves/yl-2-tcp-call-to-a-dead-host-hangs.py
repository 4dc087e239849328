"""YL-2. A Redis client sends a command over its open connection just after the replica's host has died.
--control: the command is sent just before, so that the host has acknowledged it. --long: wait up to 20 minutes."""

import signal
import subprocess
import sys
import threading
import time

import redis
from lib import CONTROL, say, until
from proxies import main
from redis.backoff import NoBackoff
from redis.retry import Retry


def case(c):
    c.up(hosts=2)
    c.apply(
        dict(
            name="cache",
            command=["/usr/bin/redis-server", "--port", "${PORT}", "--save", "", "--protected-mode", "no"],
            cpu=0.1,
            memory="128MiB",
            ready=dict(tcp=True),
            **{"class": "reserved"},
        ),
        "--wait",
    )
    (host,), (port,) = [e["host"] for e in c.endpoints("cache")], c.ports("cache")
    address = c.router("cache", host={"h1": "h2", "h2": "h1"}[host])
    connect = lambda: redis.Redis(*address, retry=Retry(NoBackoff(), 0), socket_timeout=None)
    (client := connect()).ping()
    ended = []

    def call():
        try:
            client.blpop("nothing", 0) if CONTROL else client.get("key")
        except Exception as error:
            say("the call ended:", repr(error))
        ended.append(time.time())

    thread = threading.Thread(target=call, daemon=True)
    if CONTROL:
        thread.start()
        time.sleep(1)
    # The host dies: its agent falls silent, and no packet reaches or leaves its replica.
    subprocess.run(
        [
            "nft",
            f"add table ip t; add chain ip t i {{ type filter hook input priority 0; }}; add rule ip t i tcp dport {port} drop; add rule ip t i tcp sport {port} drop",
        ],
        check=True,
    )
    c.signal(host, signal.SIGSTOP)
    died = time.time()
    if not CONTROL:
        thread.start()
    until(lambda: any(e["host"] != host for e in c.endpoints("cache")), 60, "the replacement")
    time.sleep(3)
    say("the replica is replaced, and a new connection gets", connect().ping())
    until(lambda: ended, 1200 if "--long" in sys.argv else 70)
    took = (ended or [time.time()])[0] - died
    say(f"{'ended' if ended else 'still waiting'} {took:.0f} s after the host died")
    return took > 45 and f"the router {'held' if ended else 'still holds'} the connection {took:.0f} s after the host's last acknowledgement"


main(case, 1400)
