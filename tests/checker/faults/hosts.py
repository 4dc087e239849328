"""Faults of relays and hosts. A guard has a victim and hogs, a worker has the other jobs, and a store has volumes."""

import contextlib
import os
import shutil
import signal
import uuid
from time import sleep

import task
from cluster import now

from faults.servers import ServerFaults


class HostFaults(ServerFaults):
    def store(self) -> str:
        return self.r.choice(self.c.stores)

    def data_agent_kill(self) -> None:
        with self.down(self.store()):
            sleep(5)

    def data_agent_restart(self) -> None:
        with self.down(self.store()):
            pass
        sleep(3)

    def data_agent_upgrade(self) -> None:
        with self.terminated(self.store(), what="stopped"):
            pass
        sleep(3)

    def data_agent_pause(self) -> None:
        with self.paused(self.store()):
            sleep(self.r.choice([0.5, 1.5, 6]))

    def data_keeper_kill(self) -> None:
        with self.no_keeper(self.store()):
            sleep(2)

    def data_keeper_pause(self) -> None:
        if not (pid := self.c.helper(d := self.store(), "agent-keeper")):
            return
        with self.cond([d], "keeper_paused", lambda _: os.kill(pid, signal.SIGSTOP), lambda _: os.kill(pid, signal.SIGCONT)):
            sleep(self.r.choice([2, 7]))

    def data_shutdown(self) -> None:
        """An orderly reboot, as under systemd: the agent stops, all else gets SIGTERM and then SIGKILL, and the disk is whole."""
        c, n = self.c, self.c.nodes[d := self.store()]

        def off(_: str) -> None:
            c.kill(d, signal.SIGTERM)
            left = c.members(d)
            for number in (signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT):
                for pid in left:
                    with contextlib.suppress(OSError):
                        os.kill(pid, number)
            sleep(1)
            c.wipe_processes(d)

        def on(_: str) -> None:
            n.boot.write_text(f"{uuid.uuid4()}\n")
            c.start(d)

        with self.cond([d], "reboot", off, on):
            sleep(2)

    def data_both_kill(self) -> None:
        with self.down(d := self.store()), self.no_keeper(d):
            sleep(4)

    def data_cut(self) -> None:
        self.host_cut(self.store(), 7)

    def data_lost(self) -> None:
        self.host_cut(self.store(), 22)

    def data_reboot(self) -> None:
        self.reboot(self.store())

    def data_disk_stall(self) -> None:
        with self.cond([self.store()], "disk_stall", self.c.freeze, self.c.thaw):
            sleep(6)

    def data_disk_full(self) -> None:
        with self.full(self.store()):
            sleep(6)

    def data_folder_emptied(self) -> None:
        with self.emptied(self.store()):
            sleep(1)

    def data_task_folder_emptied(self) -> None:
        n = self.c.nodes[d := self.store()]
        with self.cond([d], "tasks_emptied"):
            with self.emptied(d):
                shutil.rmtree(n.disk / "tasks" / n.tag, ignore_errors=True)
                sleep(1)
            sleep(4)

    def data_crash_loop(self) -> None:
        d = self.store()
        for _ in range(4):
            with self.down(d):
                pass
            sleep(self.r.uniform(0.05, 1.5))

    def data_cut_and_restart(self) -> None:
        with self.cut([d := self.store()], self.c.relays + self.c.servers, what="unheard"):
            sleep(5)
            with self.r.choice([self.down, lambda d: self.terminated(d, what="stopped")])(d):
                pass
            sleep(4)

    def router_kill(self, host: str) -> None:
        """First the process that routes, and then the one that holds its sockets."""
        for command, what in (("agent-router-worker", "router_killed"), ("agent-router", "holder_killed")):
            with self.killed(host, command, what):
                pass
            sleep(2)

    def data_router_kill(self) -> None:
        self.router_kill(self.store())

    def worker_router_kill(self) -> None:
        self.router_kill(self.worker())

    def worker_unreachable(self) -> None:
        """The servers hear it and list its replicas, but their callers' packets are lost."""
        with self.cut([self.worker()], self.c.stores, what="unreachable"):
            sleep(6)

    def relay_split(self) -> None:
        """Each top relay reaches only some of the servers, or one reaches none."""
        some = self.r.sample(self.c.servers, self.r.randrange(1, len(self.c.servers) + 1))
        with self.cut(["r1"], some, what="deaf"), self.cut(["r2"], self.rest(*some) or ["r1"], what="deaf"):
            sleep(8)

    def relay_stutter(self) -> None:
        for _ in range(8):
            with self.paused(self.r.choice(self.c.relays)):
                sleep(self.r.uniform(0.3, 1.3))

    def guard_keeper_kill(self) -> None:
        g = self.guard()
        sleep(self.r.uniform(0, 6))
        with self.no_keeper(g):
            sleep(3)

    def guard_crash_loop(self) -> None:
        g = self.guard()
        for _ in range(5):
            with self.down(g):
                pass
            sleep(self.r.uniform(0.1, 3))

    def guard_folder_emptied(self) -> None:
        with self.emptied(self.guard()):
            sleep(1)

    def guard_one_way(self) -> None:
        """It can send, and hears nothing."""
        with self.cut([self.guard()], self.c.relays + self.c.servers, heard=True, what="deaf"):
            sleep(8)

    def worker_agent_pause(self) -> None:
        with self.paused(self.worker()):
            sleep(6)

    def relay_clock(self) -> None:
        with self.clock([self.r.choice(self.c.relays)], self.r.choice([-3600, -5, 5, 3600])):
            sleep(4)

    def worker_agent_restart(self) -> None:
        for _ in range(2):
            with self.r.choice([self.down, lambda w: self.terminated(w, what="stopped")])(self.worker()):
                pass
            sleep(4)

    def worker(self) -> str:
        return self.r.choice(self.c.workers)

    def guard(self) -> str:
        """The guarded host whose breach is next, about as it begins."""

        def wait(g: str) -> float:
            return (self.epochs[g] + self.r.uniform(-1, 3) - now()) % task.PERIOD

        seconds, host = min((wait(g), g) for g in self.c.guards)
        sleep(seconds)
        return host

    def relay_kill(self) -> None:
        for r in self.c.relays:
            with self.down(r):
                sleep(2)
            sleep(1)

    def relay_pause(self) -> None:
        for r in self.c.relays:
            with self.paused(r):
                sleep(3)

    def relays_down(self) -> None:
        self.guard()
        with self.down(*self.c.relays), self.cond(self.c.hosts, "unheard"):
            sleep(10)

    def slow_relays(self) -> None:
        with self.slow_link(self.c.relays, "200kbit"):
            sleep(8)

    def guard_agent_kill(self) -> None:
        with self.down(self.guard()):
            sleep(8)

    def guard_agent_pause(self) -> None:
        with self.paused(self.guard()):
            sleep(8)

    def guard_agent_upgrade(self) -> None:
        with self.cond([self.guard()], "stopped", lambda n: self.c.kill(n, signal.SIGTERM), self.c.start):
            sleep(0.5)

    def host_cut(self, host: str, seconds: float) -> None:
        with self.cut([host], self.c.relays + self.c.servers, what="unheard"):
            sleep(seconds)

    def guard_cut(self) -> None:
        self.host_cut(self.guard(), 10)

    def worker_cut(self) -> None:
        self.host_cut(self.worker(), 6)

    def worker_lost(self) -> None:
        self.host_cut(self.worker(), 24)

    def keeper_kill(self) -> None:
        with self.no_keeper(self.worker()):
            sleep(3)

    def agent_and_keeper_kill(self) -> None:
        with self.down(w := self.worker()), self.no_keeper(w):
            sleep(5)

    def agent_data_emptied(self) -> None:
        with self.emptied(self.worker()):
            sleep(1)

    def reboot(self, host: str) -> None:
        c, n = self.c, self.c.nodes[host]

        def off(_: str) -> None:
            c.cgroups(host)
            for pid in c.members(host):
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGSTOP)
            c.cut_power(host)
            c.kill(host)
            c.wipe_processes(host)
            c.unmount(host)
            c.inside(host, "sh", "-c", "tc qdisc del dev eth0 root; nft flush ruleset", check=False)

        def on(_: str) -> None:
            n.boot.write_text(f"{uuid.uuid4()}\n")
            c.mount(host)
            c.start(host)

        with self.cond([host], "power_cut"), self.cond([host], "reboot", off, on):
            sleep(3)

    def worker_reboot(self) -> None:
        self.reboot(self.worker())

    def guard_reboot(self) -> None:
        self.reboot(self.r.choice(self.c.guards))

    def worker_disk_full(self) -> None:
        with self.full(self.worker()):
            sleep(9)

    def empty_disk_and_guard_cut(self) -> None:
        with self.cut(["g1"], self.c.relays + self.c.servers, what="unheard"):
            self.empty_disk()
            sleep(4)
        sleep(6)

    def guard_disk_full(self) -> None:
        with self.full(self.guard()):
            sleep(12)

    def guard_disk_stall(self) -> None:
        with self.cond([self.guard()], "disk_stall", self.c.freeze, self.c.thaw):
            sleep(12)

    def worker_disk_stall(self) -> None:
        with self.cond([self.worker()], "disk_stall", self.c.freeze, self.c.thaw):
            sleep(9)
