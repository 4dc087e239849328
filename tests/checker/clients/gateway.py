"""Drills of a gateway."""

import http.client
import os
import random
import signal
import uuid
from time import sleep

from cluster import GATEWAY, now, until

from clients.base import MIB
from clients.drills import Drills
from clients.observers import steadily
from clients.versions import SERVICE

PLACES = 160


def ask(d: Drills, job: str, client: int, how: str, stalls: bool = False) -> int | str:
    """One request, from an address of that client's own. One that `stalls` never sends its body."""
    id, t0 = uuid.uuid4().hex, now()
    link = http.client.HTTPConnection(*GATEWAY, timeout=8, source_address=(f"127.0.1.{client}", 0))
    got: int | str
    try:
        link.request("POST", f"/{id}/{how}/0", headers={"Host": f"{job}.test", "Content-Length": str(1_000_000 * stalls)})
        reply = link.getresponse()
        got, retry_after = reply.status, reply.getheader("Retry-After")
    except (OSError, http.client.HTTPException) as error:
        got, retry_after = type(error).__name__, None
    link.close()
    d.log("outside", job=job, id=id, how=how, t0=t0, t1=now(), got=got, retry_after=retry_after)
    return got


def silence(d: Drills, proxy: str, pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    since = now()
    try:
        while now() < since + 4.5:
            status, body, t0 = d.attempt("read", "GET", "/v1/jobs/e-sound")
            if status == 200:
                d.log("silent_proxy", proxy=proxy, since=since, t0=t0, reason=body["promise_reason"])
            sleep(0.1)
    finally:
        os.kill(pid, signal.SIGCONT)


def expose(d: Drills, name: str, **more: object) -> None:
    d.serving(name, SERVICE | dict(command=d.program("echo"), protocol="http", memory=96 * MIB, expose={"host": f"{name}.test"}) | more)


def surge(d: Drills) -> None:
    """A service that can answer 50 requests a second, and is promised 20, gets 15 and then 100."""
    expose(d, "e-surge", promise="p99 under 500 ms at 20 rps")
    assert until(lambda: d.c.join_token("e1", d.c.leader()), 20)
    with d.c.gateway("e1"):
        assert until(lambda: ask(d, "e-surge", 1, "first") == 200, 20), "the gateway does not serve"
        start = int(now())
        with steadily(15, lambda: ask(d, "e-surge", 1, "work")):
            sleep(12)
        t0 = now()
        with steadily(100, lambda: ask(d, "e-surge", 1, "work")):
            sleep(15)
        sleep(5)
        callers = d.get(f"/v1/report?job=e-surge&from={start}")[1]["promises"][0]["callers"]
        d.log("surge", job="e-surge", t0=t0, t1=t0 + 15, promised=20, target=0.5, refused=callers.get("refused"))
        d.delete("e-surge")


def drill(d: Drills) -> None:
    """The gateway falls silent, a job hangs, a client stalls, and a router falls silent."""
    c = d.c
    expose(d, "e-sound", promise="p99 under 500 ms at 200 rps", replicas=2)
    expose(d, "e-hung")
    d.serving("e-caller", d.reserved({"host": "d1"}, "hold", "1") | dict(calls=["e-sound"]))
    assert until(lambda: c.join_token("e1", c.leader()), 20)
    with c.gateway("e1", "--max-connections", PLACES) as process:
        assert until(lambda: ask(d, "e-sound", 1, "first") == 200 == ask(d, "e-hung", 1, "first"), 20), "the gateway does not serve"
        sleep(3)
        with steadily(20, lambda: ask(d, "e-sound", 1, "timed")):
            start = int(now()) + 1
            sleep(4)
            silence(d, "gateway e1", process.pid)
            sleep(4)
            end = int(now())
            sleep(1)
        sleep(3)
        d.misses("e-sound", start, end)
        start = int(now())
        with steadily(20, lambda: ask(d, "e-sound", 1, "ok")):
            with steadily(50, lambda: ask(d, "e-hung", random.randrange(2, 50), "hang")):
                sleep(6)
            with steadily(100, lambda: ask(d, "e-sound", 100, "hang", stalls=True)):
                sleep(6)
        sleep(12)
        for job in ("e-sound", "e-hung"):
            windows = d.get(f"/v1/jobs/{job}/latency?source=callers&from={start}&to={int(now())}")[1].get("windows", [])
            d.log("callers_errors", job=job, errors=sum(w["errors"] for w in windows))
        assert (router := c.helper("d1", "agent-router-worker"))
        silence(d, "router on d1", router)
        for job in ("e-caller", "e-sound", "e-hung"):
            d.delete(job)
