"""Faults of the servers."""

import os
import re
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from time import sleep
from typing import Any

from cluster import Node, now, sh, until

from faults.conditions import Conditions


class ServerFaults(Conditions):
    def power_loss_all(self) -> None:
        with self.power_off(*self.c.servers):
            sleep(2)

    def leader_kill(self) -> None:
        for _ in range(3):
            with self.down(self.c.leader()):
                sleep(1.5)
            until(self.c.servers_whole, 60)

    def cron_edge(self) -> None:
        leader, how = self.c.leader(), self.r.choice([self.down, self.paused, self.power_off])
        sleep(max(0, -now() % 60 + self.r.uniform(-0.05, 0.15)) % 30)
        with how(leader):
            sleep(2.5)

    def stall_on_the_minute(self) -> None:
        sleep((-now() - 1) % 60)
        with self.cond(self.rest(self.c.leader()), "commit_stall", self.c.freeze, self.c.thaw):
            sleep(19)

    def leader_stutter(self) -> None:
        for _ in range(8):
            with self.paused(self.c.leader()):
                sleep(self.r.uniform(0.3, 1.2))
            sleep(self.r.uniform(0.1, 0.5))

    def leader_pause(self) -> None:
        with self.paused(self.c.leader()):
            sleep(5)

    def leader_isolated(self, **how: Any) -> None:
        with self.cut(side := self.minority(), self.rest(*side), **how):
            sleep(8)

    def one_way_in(self) -> None:
        self.leader_isolated(heard=True)

    def one_way_out(self) -> None:
        self.leader_isolated(hears=True)

    def bridge(self) -> None:
        leader = self.c.leader()
        with self.cut([leader], [self.r.choice(self.rest(leader))], what="partial"):
            sleep(6)

    def amnesia(self, spoil: Callable[[Node], object], before: Callable[[str], object] = lambda victim: 0) -> None:
        """A bare majority takes writes. One of it returns with a spoilt disk, and can then reach only those who missed them."""
        side = self.minority()
        victim, *behind = self.r.sample(self.rest(*side), len(self.rest(*side)))
        before(victim)
        with ExitStack() as later:
            with self.cut(behind, self.rest(*behind)):
                sleep(2.5)
                with self.power_off(victim):
                    later.enter_context(self.cut(side, self.rest(*side)))
                    spoil(self.c.nodes[victim])
            sleep(5)

    def old_disk(self) -> None:
        c = self.c

        def copy(victim: str) -> None:
            c.freeze(victim)
            sh("cp", "--sparse=always", c.nodes[victim].image, c.root / "old.img")
            c.thaw(victim)

        self.amnesia(lambda n: os.replace(c.root / "old.img", n.image), copy)

    def empty_disk(self) -> None:
        self.amnesia(lambda n: self.c.format(n.name))

    def damage(self, change: Callable[[Path], object]) -> None:
        def spoil(n: Node) -> None:
            self.c.mount(n.name)
            change(n.data / "raft/state")

        self.amnesia(spoil)

    def flipped_bits(self) -> None:
        def flip(state: Path) -> None:  # in the newest writes, where a store might quietly fall back to an earlier commit
            data = bytearray((state / "log.redb").read_bytes())

            spots = sorted(((int(m[1]), m.start()) for m in re.finditer(rb"once-(\d{5})", data)), reverse=True)
            for _, at in spots[:6] or [(0, self.r.randrange(len(data))) for _ in range(50)]:
                data[at] ^= 2
            (state / "log.redb").write_bytes(data)

        self.damage(flip)

    def truncated_log(self) -> None:
        self.damage(lambda s: os.truncate(s / "log.redb", int((s / "log.redb").stat().st_size * self.r.uniform(0, 0.9))))

    def missing_file(self) -> None:
        self.damage(lambda s: (s / self.r.choice(["log.redb", "snapshot", "record"])).unlink())

    def full_leader(self) -> None:
        with self.full(leader := self.c.leader()):
            sleep(4)
            with self.down(leader):
                pass
            sleep(3)

    def full_all(self) -> None:
        with self.full(*self.c.servers):
            sleep(7)

    def stalled_leader(self) -> None:
        with self.cond([self.c.leader()], "disk_stall", self.c.freeze, self.c.thaw):
            sleep(9)

    def slow_disks(self) -> None:
        with self.cond(self.c.servers, "slow"):
            for _ in range(16):
                for s in (some := self.r.sample(self.c.servers, len(self.c.servers) - 1)):
                    self.c.freeze(s)
                sleep(self.r.uniform(0.2, 0.7))
                for s in some:
                    self.c.thaw(s)
                sleep(0.03)

    def slow_network(self) -> None:
        with self.slow_link(self.c.servers, "3mbit"):
            sleep(5)
            with self.down(self.c.leader()):
                sleep(3)
            sleep(2)

    def majority_down(self) -> None:
        left = self.r.sample(self.c.servers, len(self.c.servers) // 2)
        with self.down(*self.rest(*left)), self.cond(left, "cut_off"):
            sleep(8)

    def crash_in_catch_up(self) -> None:
        leader = self.c.leader()
        with self.power_off(victim := self.r.choice(self.rest(leader))):
            self.c.format(victim)
            sleep(1)
        sleep(self.r.uniform(0.05, 0.5))
        with self.power_off(leader):
            with self.power_off(victim):
                pass
            sleep(2)

    def replace_server(self) -> None:
        c = self.c
        with self.power_off(old := c.leader()):
            c.format(old)
            via = self.rest(old)[0]
            self.log("removal", node=old, t=now())
            removed = until(lambda: c.call(via, "DELETE", f"/v1/cluster/members/{old}")[0] in (200, 404), 20, 0.3)
            self.log("expect", promise="recovery", what="a dead server can be removed", want=True, got=removed)
            until(lambda: c.join_token(old, via), 20)

    def stalled_commit(self) -> None:
        """The leader keeps its majority, but no follower can write, so entries wait in its log past their 504."""
        with self.cond(self.rest(self.c.leader()), "commit_stall", self.c.freeze, self.c.thaw):
            sleep(self.r.uniform(6, 9))

    def restart_all(self) -> None:
        with self.terminated(*self.c.servers):
            sleep(1)

    def kill_all(self) -> None:
        with self.down(*self.c.servers):
            sleep(self.r.uniform(0, 6))

    def leader_sigterm(self) -> None:
        with self.terminated(self.c.leader()):
            sleep(1)

    def follower_cut(self) -> None:
        c = self.c

        def term() -> Any:
            return (c.call(leader, "GET", "/v1/health")[1] or {}).get("leader")

        follower = self.r.choice(self.rest(leader := c.leader()))
        with self.cut([follower], self.rest(follower)):
            sleep(6)
        sleep(2)
        self.log("expect", promise="follower", what="the leader after a follower was cut off", want=leader, got=term(), t=now())

    def follower_clock(self) -> None:
        with self.clock([self.r.choice(self.rest(self.c.leader()))], self.r.choice([-3600, -40, -3, 3, 40, 3600])):
            sleep(5)

    def leader_clock_back(self) -> None:
        with self.clock([self.c.leader()], self.r.choice([-3600, -90, -8])):
            sleep(5)

    def majority_clock(self) -> None:
        with self.clock(self.c.servers[1:], 20):
            sleep(5)

    def all_clocks_ahead(self) -> None:
        with self.clock(self.c.servers, 12):
            sleep(5)

    def all_clocks_back(self) -> None:
        with self.clock(self.c.servers, -12):
            sleep(5)

    def leader_clock_ahead(self) -> None:
        with self.clock([self.c.leader()], 130):
            sleep(5)

    def gate_wait(self) -> None:
        """A minority is down, and another server restarts."""
        c, gone = self.c, self.r.sample(self.c.servers, len(self.c.servers) // 2)
        with self.down(*gone):
            with self.down(other := self.r.choice(self.rest(*gone))):
                pass
            sleep(2)
            status, body = c.call(other, "GET", "/v1/jobs")
            text = body.get("error", {}).get("message", "")
            self.log("expect", promise="gate", what=f"the refusal names {gone}: {text}", want=[503, True], got=[status, all(s in text for s in gone)], t=now())

    def server_deaf(self) -> None:
        """A server keeps its peers, and loses every relay."""
        with self.cut([self.r.choice([self.c.leader(), *self.c.servers])], self.c.relays, what="deaf"):
            sleep(9)
