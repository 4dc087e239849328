"""The conditions of which faults are made. Each surely holds from t0 to t1, and may hold from o0 to o1."""

import os
import random
import shutil
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from time import sleep

from cluster import Cluster, now, until

Condition = AbstractContextManager[None]


class Conditions:
    def __init__(self, c: Cluster, seed: int, epochs: dict[str, int]) -> None:
        self.c, self.log, self.r, self.epochs = c, c.log, random.Random(seed), epochs

    @contextmanager
    def cond(self, nodes: Sequence[str], what: str, do: Callable[[str], object] = lambda n: 0, undo: Callable[[str], object] = lambda n: 0) -> Iterator[None]:
        o0 = now()
        for n in nodes:
            do(n)
        t0 = now()
        try:
            yield
        finally:
            t1 = now()
            for n in nodes:
                undo(n)
            for n in nodes:
                self.log("cond", node=n, what=what, o0=o0, t0=t0, t1=t1, o1=now())

    def down(self, *nodes: str) -> Condition:
        return self.cond(nodes, "down", self.c.kill, self.c.start)

    def terminated(self, *nodes: str, what: str = "down") -> Condition:
        return self.cond(nodes, what, lambda n: self.c.kill(n, signal.SIGTERM), self.c.start)

    @contextmanager
    def emptied(self, host: str) -> Iterator[None]:
        """Its agent is killed and loses its data folder. The next one is away until it has enrolled, which needs a quorum."""
        c, n = self.c, self.c.nodes[host]

        def start(_: str) -> None:
            t0 = now()
            c.start(host)
            done = until(lambda: (n.data / "tls/node.crt").exists(), 60, 0.02)
            self.log("enrolment", host=host, t0=t0, t1=now(), done=done)

        with self.cond([host], "down", c.kill, start):
            c.cgroups(host)
            shutil.rmtree(n.data)
            yield

    def paused(self, *nodes: str) -> Condition:
        def send(number: int) -> Callable[[str], None]:
            return lambda n: self.c.nodes[n].process.send_signal(number)

        return self.cond(nodes, "paused", send(signal.SIGSTOP), send(signal.SIGCONT))

    @contextmanager
    def deaf(self, pairs: dict[str, list[str]], match: str = "") -> Iterator[None]:
        """Each node of `pairs` drops what its listed nodes send it."""
        c, table = self.c, f"f{next(self.c.ids)}"
        for n, senders in pairs.items():
            ips = ",".join(c.nodes[s].ip for s in senders)
            c.inside(
                n,
                "nft",
                f"add table ip {table}; add chain ip {table} c {{ type filter hook input priority 0; }}; add rule ip {table} c ip saddr {{ {ips} }} {match} drop",
            )
        try:
            yield
        finally:
            for n in pairs:
                c.inside(n, "nft", f"delete table ip {table}")

    @contextmanager
    def cut(self, side: list[str], others: list[str], hears: bool = False, heard: bool = False, what: str = "cut_off") -> Iterator[None]:
        pairs = ({} if hears else {n: others for n in side}) | ({} if heard else {n: side for n in others})
        with self.deaf(pairs), self.cond(side, what):
            yield

    def rest(self, *names: str) -> list[str]:
        return [s for s in self.c.servers if s not in names]

    def minority(self) -> list[str]:
        leader = self.c.leader()
        return [leader] + self.r.sample(self.rest(leader), len(self.c.servers) // 2 - 1)

    @contextmanager
    def power_off(self, *nodes: str) -> Iterator[None]:
        """Inside, the disks are unmounted."""
        c = self.c

        def off(n: str) -> None:
            if n == nodes[0]:
                for m in nodes:
                    c.nodes[m].process.send_signal(signal.SIGSTOP)
            c.cut_power(n)
            c.kill(n)
            c.unmount(n)

        def on(n: str) -> None:
            if not os.path.ismount(c.nodes[n].disk):
                c.mount(n)
            c.start(n)

        with self.cond(nodes, "down", off, on):
            yield

    def full(self, *nodes: str) -> Condition:
        def fill(n: str) -> None:
            with open(self.c.nodes[n].disk / "filler", "wb", 0) as f:
                size, step = 0, 64 << 20
                while step >= 4096:
                    try:
                        os.posix_fallocate(f.fileno(), size, step)
                        size += step
                    except OSError:
                        step //= 2

        return self.cond(nodes, "disk_full", fill, lambda n: (self.c.nodes[n].disk / "filler").unlink())

    @contextmanager
    def slow_link(self, nodes: list[str], rate: str) -> Iterator[None]:
        def tc(n: str, *words: str) -> bool:
            return self.c.inside(n, "tc", "qdisc", *words, check=False).returncode == 0

        def slow(n: str) -> None:
            assert tc(n, "replace", "dev", "eth0", "root", "netem", "delay", "40ms", "30ms", "rate", rate) or tc(
                n, "replace", "dev", "eth0", "root", "tbf", "rate", rate, "burst", "8k", "latency", "300ms"
            )

        with (
            self.cond(nodes, "slow", slow, lambda n: tc(n, "del", "dev", "eth0", "root")),
            self.deaf({n: list(self.c.nodes) for n in nodes}, "numgen random mod 100 < 4"),
        ):
            yield

    @contextmanager
    def clock(self, nodes: list[str], seconds: int) -> Iterator[None]:
        """Steps those nodes' clocks together, and back again. A majority of the servers takes fleet time along."""
        c, o0 = self.c, now()

        def step(by: int) -> None:
            for n in nodes:
                c.set_clock(n, by)
            sleep(1.2)

        def leads() -> bool:
            return any(c.call(n, "GET", "/v1/health", timeout=1)[1].get("leader") == n for n in nodes if n in c.servers)

        led = leads()
        with self.cond(nodes, "clock"):
            step(seconds)
            try:
                yield
            finally:
                led |= leads()
                step(0)
        self.log("step", o0=o0, o1=now(), by=seconds, leader=led, fleet=len(set(nodes) & set(c.servers)) > len(c.servers) / 2)

    def killed(self, host: str, command: str, what: str) -> Condition:
        def kill(_: str) -> None:
            if pid := self.c.helper(host, command):
                os.kill(pid, signal.SIGKILL)
            self.log("expect", promise="recovery", what=f"{host} runs {command}", want=True, got=bool(pid), t=now())

        return self.cond([host], what, kill)

    def no_keeper(self, host: str) -> Condition:
        return self.killed(host, "agent-keeper", "keeper_killed")
