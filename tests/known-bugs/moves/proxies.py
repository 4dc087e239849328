"""Adds gateways, routers' addresses, a small service and an open-loop client to lib.py.

Needs root and TAILBOUND_BIN. A case exits with 1 when the bug shows, 0 when the product is right, and 2 when it cannot judge.
"""

import asyncio
import collections
import resource
import time

import lib
from lib import until

# A request for /N sleeps for N ms and answers 200. It works on WORKERS requests at a time. Without that, more traffic never makes it slower.
SLEEPER = r"""
import asyncio, os
workers = asyncio.Semaphore(int(os.environ.get("WORKERS", 10**6)))
async def serve(r, w):
    try:
        while True:
            head = (await r.readuntil(b"\r\n\r\n")).decode().lower()
            path = head.split()[1].strip("/").split("/")[-1]
            if "content-length:" in head: await r.readexactly(int(head.split("content-length:")[1].split()[0]))
            if path.isdigit():
                async with workers: await asyncio.sleep(int(path) / 1000)
            w.write(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok")
    except (OSError, EOFError): w.close()
async def main(): await (await asyncio.start_server(serve, "0.0.0.0", int(os.environ["PORT"]), backlog=4096)).serve_forever()
asyncio.run(main())
"""


class Cell(lib.Cluster):
    def __init__(self):
        super().__init__()
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        (self.root / "out").mkdir()
        (self.root / "out").chmod(0o777)

    def flags(self, name):
        if name[0] != "g":
            return super().flags(name) + (["--label", f"at={name}"] if name[0] == "h" else [])
        ip = self.ip(name)
        return [
            "--name",
            name,
            "--data-dir",
            self.data(name),
            "--relays",
            ",".join(f"{self.ip(r)}:7404" for r in self.relays),
            "--http",
            f"{ip}:80",
            "--https",
            f"{ip}:443",
            "--metrics-listen",
            f"{ip}:9100",
            *self.extra.get(name, []),
        ]

    def gateway(self, name):
        """Starts one, and gives its plain address."""
        self.join_token(name)
        self.start(name)
        until(lambda: "takes HTTP" in self.log(name), 30, "the gateway")
        return self.ip(name), 80

    def file(self, name, text):
        (self.root / name).write_text(text)
        return str(self.root / name)

    def sleeper(self, name="shop", **fields):
        job = (
            dict(
                name=name,
                command=["/usr/bin/python3", self.file("sleeper.py", SLEEPER)],
                cpu=0.3,
                memory="128MiB",
                ready=dict(http="/ready"),
                expose=dict(host=f"{name}.example"),
            )
            | fields
        )
        self.apply({k: v for k, v in job.items() if v is not None}, "--wait")

    def router(self, callee, host="h1", klass="reserved"):
        """Runs a job on `host` that calls `callee`, and gives the address that it was given."""
        name = f"calls-{callee}-{host}-{klass[0]}"
        out = self.root / "out" / name
        script = f'echo "$ADDRESS_{callee.upper()}" > {out}; exec sleep 3000'
        self.apply(
            {"name": name, "command": ["/bin/sh", "-c", script], "calls": [callee], "cpu": 0.02, "memory": "32MiB", "class": klass, "require": {"at": host}}
        )
        ip, port = until(lambda: out.exists() and out.read_text().strip(), 30, "the caller").split(":")
        time.sleep(1)
        return ip, int(port)

    def report(self, job, since, to):
        return (self.get(f"/v1/report?job={job}&from={int(since)}&to={int(to)}").get("promises") or [{}])[0]


Answer = collections.namedtuple("Answer", "sent address status took is_surge text")


def play(plan, host="shop.example", timeout=10, pool=0):
    """Sends each (seconds from now, address, path[, seconds after which to give up]) on time, over kept connections.
    It opens `pool` of those first. An entry (seconds, function) calls that."""
    idle, answers = collections.defaultdict(list), []

    async def one(address, path, patience=timeout):
        sent, w = time.time(), None
        try:
            async with asyncio.timeout(patience):
                r, w = idle[address].pop() if idle[address] else await asyncio.open_connection(*address)
                w.write(f"GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
                head = (await r.readuntil(b"\r\n\r\n")).decode().lower()
                body = (await r.readexactly(int(head.split("content-length:")[1].split()[0]))).decode()
            idle[address].append((r, w))
            status = int(head.split()[1])
            answers.append(Answer(sent, address, status, time.time() - sent, status == 503 and "retry-after" in head, body))
        except (OSError, EOFError, TimeoutError) as error:
            w and w.close()
            answers.append(Answer(sent, address, 0, time.time() - sent, False, repr(error)))

    async def everything():
        for address in {it[1] for it in plan if len(it) > 2}:
            await asyncio.gather(*[one(address, "/warm") for _ in range(pool)])
        answers.clear()
        if pool:
            await asyncio.sleep(3)
        start, tasks = time.time(), []
        for at, *request in sorted(plan, key=lambda it: it[0]):
            if (wait := start + at - time.time()) > 0:
                await asyncio.sleep(wait)
            request[0]() if len(request) == 1 else tasks.append(asyncio.create_task(one(*request)))
        await asyncio.gather(*tasks)
        for _, w in sum(idle.values(), []):
            w.close()
        return start

    start = asyncio.run(everything())
    return start, sorted(answers)


def by_second(start, answers, target, step=1):
    rows = collections.defaultdict(list)
    for a in answers:
        rows[int((a.sent - start) // step) * step].append(a)
    for second, row in sorted(rows.items()):
        ok = [a.took for a in row if a.status == 200]
        print(
            f"  {second:3d} s: sent {len(row):4d}, refused {sum(a.is_surge for a in row):4d}, other failures {sum(a.status != 200 and not a.is_surge for a in row):3d},"
            f" late {sum(t > target for t in ok):4d}, slowest {max(ok, default=0) * 1000:4.0f} ms",
            flush=True,
        )


def main(case, limit=300):
    lib.main(case, limit, Cell)
