"""Three lanes of faults run at once: of servers, of relays and hosts, and of the hosts that hold volumes."""

import threading
import time
from collections.abc import Callable
from time import sleep
from typing import Any

from cluster import now, until

from faults.hosts import HostFaults

SERVER = (
    "power_loss_all leader_kill leader_stutter leader_pause leader_isolated one_way_in one_way_out bridge old_disk empty_disk "
    "flipped_bits truncated_log missing_file full_leader full_all stalled_leader slow_disks slow_network majority_down "
    "crash_in_catch_up replace_server stalled_commit restart_all kill_all leader_sigterm follower_cut follower_clock leader_clock_back "
    "server_deaf gate_wait majority_clock all_clocks_ahead all_clocks_back"
).split()

HOST = (
    "relay_kill relay_pause relays_down guard_agent_kill guard_agent_pause guard_agent_upgrade guard_cut keeper_kill agent_and_keeper_kill "
    "agent_data_emptied worker_cut worker_lost worker_reboot guard_reboot worker_disk_stall guard_disk_stall slow_relays worker_agent_restart relay_clock "
    "guard_keeper_kill guard_crash_loop guard_folder_emptied guard_one_way relay_split relay_stutter worker_agent_pause worker_router_kill worker_unreachable"
).split()

DATA = (
    "data_agent_kill data_agent_restart data_agent_upgrade data_agent_pause data_keeper_kill data_both_kill data_cut data_lost data_reboot "
    "data_disk_stall data_folder_emptied data_task_folder_emptied data_crash_loop data_cut_and_restart data_disk_full data_keeper_pause data_shutdown "
    "data_router_kill"
).split()

OPTIONAL = ["worker_disk_full", "guard_disk_full"]  # a host that stays stuck after these spoils the other checks, so by default it is a drill
OPTIONAL += ["empty_disk_and_guard_cut"]  # give it alone: it takes the servers too

SERVER_OPTIONAL = ["leader_clock_ahead", "stall_on_the_minute"]  # aimed at schedules

ALL = SERVER + SERVER_OPTIONAL + HOST + OPTIONAL + DATA


class Faults(HostFaults):
    def lane(self, key: str, names: list[str], whole: Callable[[], object], done: Callable[[], object]) -> None:
        """Runs each fault in turn, and then picks at random, until `done()`."""
        first, edge, cron = list(names), 0.0, key == "server"
        while names and not done():
            if cron and "stall_on_the_minute" not in names and 2 < -now() % 60 < 9 and now() - edge > 30:
                name, edge = "cron_edge", now()
            else:
                name = first.pop(0) if first else self.r.choice(names)
            t0 = now()
            print(f"{time.strftime('%T')} {name}\n", end="", flush=True)
            getattr(self, name)()
            t1 = now()
            healed = until(whole, 60, 0.2)
            self.log("fault", name=name, t0=t0, t1=t1, whole=now() if healed else None)
            if not first:
                self.finished.add(key)
            sleep(self.r.uniform(1, 2.5))

    def run(self, server: list[str], host: list[str], data: list[str], seconds: int | None = None) -> None:
        """For that many seconds, or else until each fault has had its turn."""
        c, end = self.c, now() + (seconds or 0)
        plans = (("server", server, c.servers_whole), ("host", host, lambda: c.fresh(c.guards + c.workers)), ("data", data, lambda: c.fresh(c.stores)))
        self.finished, errors = {key for key, names, _ in plans if not names}, []

        def lane(*args: Any) -> None:
            try:
                self.lane(*args)
            except Exception as e:
                errors.append(e)

        def done() -> object:
            return errors or (now() > end if seconds else len(self.finished) == 3)

        lanes = [threading.Thread(target=lane, args=(*plan, done), daemon=True) for plan in plans]
        for t in lanes:
            t.start()
        while not done():
            sleep(0.2)
        for t in lanes:
            t.join()
        if errors:
            raise errors[0]

    def lone_silence(self) -> None:
        """How soon a silent host is withdrawn and given up can be judged only while nothing else is wrong, which the lanes may never allow."""
        sleep(8)
        self.lane("alone", ["worker_lost"], self.c.whole, lambda: "alone" in self.finished)
