"""Processes of their own: a witness of the kernel, a sink for network hogs, and traffic to two services."""

import contextlib
import http.client
import itertools
import os
import random
import socket
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from cluster import HUB, Cluster, now
from record import Json


def read(path: str) -> str:
    with open(path) as f:
        return f.read()


def witness(c: Cluster) -> None:
    """Five times a second: which tasks' processes live, how much they have used, and whether the kernel holds them back."""
    hosts, serial = ({c.nodes[h].ns: h for h in c.hosts}, itertools.count(1))
    known: dict[str, tuple[str, int, int]] = {}
    foreign: set[str] = set()

    def held(pid: str, state: str, but: str = "") -> str | None:
        if state == "T":
            return "stopped"
        for line in read(f"/proc/{pid}/cgroup").split():
            _, kind, path = line.split(":", 2)
            top = f"/sys/fs/cgroup/{kind}" if kind else "/sys/fs/cgroup/unified" if os.path.isdir("/sys/fs/cgroup/unified") else "/sys/fs/cgroup"
            files = {
                "": {"cgroup.freeze": "0", "cpu.max": "max"},
                "cpu": {"cpu.cfs_quota_us": "-1", "cpu.idle": "0"},
                "freezer": {"freezer.state": "THAWED"},
                "blkio": {"blkio.throttle.write_bps_device": ""},
            }.get(kind.split(",")[0], {})
            while "tailbound-" in path:
                for name, free in files.items():
                    with contextlib.suppress(OSError):
                        if name != but and (value := read(f"{top}{path}/{name}").split("\n")[0].split(" ")[0]) != free:
                            return f"{name}={value}"
                path = os.path.dirname(path)
        return None

    for n in itertools.count():
        t, pids, live, use, holds = now(), set(filter(str.isdigit, os.listdir("/proc"))), [], {}, {}
        caps: dict[int, str | None] = {}
        foreign &= pids
        for pid in set(known) - pids:
            del known[pid]
        for pid in pids - foreign:
            with contextlib.suppress(OSError, KeyError, ValueError, IndexError):
                stat = read(f"/proc/{pid}/stat").rsplit(") ", 1)[1].split()
                if pid not in known:
                    if not (host := hosts.get(os.readlink(f"/proc/{pid}/ns/net"))):
                        foreign.add(pid)
                        continue
                    env = dict(x.split("=", 1) for x in read(f"/proc/{pid}/environ").split("\0") if "=" in x)
                    known[pid] = (env["TAILBOUND_JOB"], int(env["TAILBOUND_TASK_ID"]), next(serial))  # the kernel reuses its own ids
                    c.log("proc", pid=known[pid][2], os_pid=int(pid), job=known[pid][0], task=known[pid][1], host=host, t=now())
                if stat[0] in "ZX":
                    continue
                job, _, me = known[pid]
                live.append(me)
                if job.startswith("hog") and n % 5 == 0:
                    caps[me] = held(pid, stat[0], but="cpu.idle")
                if job.startswith("hog-cpu"):
                    use[me] = int(read(f"/proc/{pid}/schedstat").split()[0])
                elif job.startswith("hog"):
                    use[me] = int(read(f"/proc/{pid}/io").split()[3])
                elif job.startswith(("web", "victim", "counter", "anchor", "x-timed", "x-store")) and n % 2 and (why := held(pid, stat[0])):
                    holds[me] = why
        c.log("sample", t=t, t1=now(), live=live, use=use, held=holds, caps=caps)
        sleep(max(0, t + 0.2 - now()))


def sink() -> None:
    def drain(link: socket.socket) -> None:
        with link, contextlib.suppress(OSError):
            while link.recv(1 << 18):
                pass

    server = socket.create_server((HUB, 9000))
    while True:
        threading.Thread(target=drain, args=(server.accept()[0],), daemon=True).start()


def traffic(c: Cluster) -> None:
    """A proxy without retries: it follows the endpoints of `web`, and sends 60 requests a second whatever the answers."""
    seen: Json = dict(t=0, endpoints=[])

    def follow(via: str) -> None:
        while True:
            t0 = now()
            status, body = c.call(via, "GET", "/v1/jobs/web/endpoints", timeout=2)
            if status == 200:
                c.log("endpoints", via=via, tag=body["tag"], t0=t0, t1=now(), tasks={e["task"]: e["host"] for e in body["endpoints"]})
                if t0 > seen["t"]:
                    seen.update(t=t0, endpoints=body["endpoints"])
            sleep(0.3)

    def ask(e: Json, listed: float) -> None:
        t0 = now()
        try:
            ip, port = e["address"].split(":")
            with socket.create_connection((ip, int(port)), 4) as link:
                link.sendall(b"GET /key/1 HTTP/1.1\r\nHost: web\r\n\r\n")
                got = link.recv(4096)[9:12].decode()
        except OSError as error:
            got = type(error).__name__
        c.log("request", t0=t0, t1=now(), task=e["task"], host=e["host"], listed=listed, got=got)

    for s in c.servers:
        threading.Thread(target=follow, args=(s,), daemon=True).start()
    pool = ThreadPoolExecutor(64)
    while True:
        sleep(1 / 60)
        if endpoints := seen["endpoints"]:
            pool.submit(ask, random.choice(endpoints), seen["t"])


def fetch(address: str, path: str, timeout: float = 3) -> tuple[int | str, bytes]:
    link = http.client.HTTPConnection(address, timeout=timeout)
    try:
        link.request("GET", path)
        reply = link.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__, b""
    finally:
        link.close()


@contextlib.contextmanager
def steadily(rate: int, ask: Callable[[], object]) -> Iterator[None]:
    """Calls `ask` that often each second, whatever the answers."""
    done = threading.Event()

    def send() -> None:
        with ThreadPoolExecutor(500) as pool:
            began = now()
            for n in itertools.count():
                if done.wait(max(0, began + n / rate - now())):
                    return
                pool.submit(ask)

    (sender := threading.Thread(target=send, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        sender.join()


def timed_traffic(c: Cluster) -> None:
    """Twenty requests in the middle of each second, to every replica that was listed in the last 25 s and has not refused since."""
    seen, pool = {}, ThreadPoolExecutor(64)

    def follow() -> None:
        while True:
            status, body = c.call(random.choice(c.servers), "GET", "/v1/jobs/x-timed/endpoints", timeout=2)
            for e in body["endpoints"] if status == 200 else []:
                seen[e["task"]] = dict(e, t=now())
            sleep(0.5)

    def ask(e: Json, path: str) -> None:
        t0 = now()
        got = fetch(e["address"], path, 2)[0]
        c.log("timed", t0=t0, t1=now(), task=e["task"], host=e["host"], path=path, got=got)
        if got == "ConnectionRefusedError":
            seen.pop(e["task"], None)

    threading.Thread(target=follow, daemon=True).start()
    while True:
        sleep(1.2 - now() % 1)
        for i in range(20):
            if live := [e for e in list(seen.values()) if e["t"] > now() - 25]:
                pool.submit(ask, random.choice(live), {3: "/late", 11: "/fail"}.get(i, "/ok"))
            sleep(0.015)
