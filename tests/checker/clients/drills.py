"""The operator's drills, which follow the faults."""

import json
import os
import shutil
import signal
import subprocess
import threading
import uuid
from pathlib import Path
from time import sleep
from typing import Any

from cluster import now, sh, until
from faults.lanes import Faults
from record import Json

from clients.answers import AnswerClients
from clients.base import MIB
from clients.observers import fetch


class Drills(AnswerClients):
    IDLE = {"class": "reserved", "command": ["/bin/sleep", "9999"], "cpu": 0.01, "memory": 8 * MIB, "require": {"role": "w"}}

    def pids(self, name: str) -> list[int]:
        return sorted(t["pid"] or 0 for t in self.job(name).get("tasks", []) if t["state"] == "running")

    def alive(self, pids: list[int]) -> list[int]:
        return [p for p in pids if os.path.exists(f"/proc/{p}/ns/net") and p in sum((self.c.members(h) for h in self.c.hosts), [])]

    def run_idle(self, name: str, replicas: int = 1) -> list[int]:
        self.surely(lambda: self.put("late", name, self.IDLE | dict(replicas=replicas)))
        until(lambda: sum(map(bool, self.pids(name))) == replicas, 15)
        return self.pids(name)

    def rolling_upgrade(self) -> None:
        """operations.md: one server at a time, with `tailbound doctor` before the next."""
        c, end = self.c, int(now()) - 35

        def spans(s: str) -> int:
            return sum(w["count"] for w in self.get(f"/v1/jobs/counter/latency?from={end - 20}&to={end}", via=s)[1]["windows"])

        before, t0 = spans(c.servers[0]), now()
        for s in c.servers:
            c.kill(s, signal.SIGTERM)
            c.start(s)
            until(lambda: c.whole() and c.cli("doctor").returncode == 0, 30, 0.5)
        took = now() - t0
        sleep(7)
        for s in c.servers:
            self.expect("history", f"after a rolling restart of {took:.0f} s, {s} has the spans of 20 earlier seconds", before, spans(s))

    def full_host_disk(self, faults: Faults) -> None:
        """While a host's disk is full for 4 s, a job is stopped, a batch task finishes and a replica crashes."""
        here = dict(cpu=0.01, memory=32 * MIB, require={"host": "w1"})
        jobs: dict[str, Json] = {
            "full-stopped": {"class": "reserved", "command": ["/bin/sleep", "9999"]},
            "full-crashed": {"class": "reserved", "command": ["/bin/sleep", "9999"]},
            "full-batch": dict(command=["/bin/sleep", "4"], tasks=1),
        }

        def job(name: str) -> Json:
            return self.get(f"/v1/jobs/{name}")[1]

        for name, fields in jobs.items():
            self.surely(lambda: self.put("late", name, here | fields), 10)
        assert until(lambda: all(t["pid"] for name in jobs for t in job(name)["tasks"]), 10)
        with faults.full("w1"):
            pid = job("full-crashed")["tasks"][0]["pid"]
            assert pid in self.c.members("w1")
            os.kill(pid, signal.SIGKILL)
            self.delete("full-stopped")
            sleep(4)

        def seen() -> list[Any]:
            return [job("full-stopped")["state"], job("full-batch")["state"], any(t["pid"] in self.c.members("w1") for t in job("full-crashed")["tasks"])]

        until(lambda: seen() == ["stopped", "succeeded", True], 20, 0.5)
        for what, want, got in zip(
            ("the stopped job is", "the finished batch job is", "the crashed replica runs again"), ("stopped", "succeeded", True), seen()
        ):
            self.expect("full host", f"20 s after the disk had room again, {what}", want, got)

    def restore(self) -> None:
        """A backup, later changes, the loss of every server, and the documented restore. Then a lost quorum and `--recover`."""
        c, up, alive, run = self.c, self.pids, self.alive, self.run_idle

        def said(what: str, want: object, got: object) -> None:
            (self.expect("restore", what, want, got))

        def token(name: str) -> Any:
            return self.surely(lambda: self.write("late", "POST", "/v1/tokens", dict(name=name, role="reader")))[1]["token"]

        def secret(name: str, value: str) -> tuple[int, Json]:
            return self.surely(lambda: self.write("late", "PUT", f"/v1/secrets/{name}", dict(value=value)))

        def rejoin(first: str, admin: str) -> bool:
            c.start(first)
            others = [s for s in c.servers if s != first]
            for s in others:
                said(f"{first} gives a join token for {s}", True, until(lambda: c.join_token(s, first, admin), 20))
            c.expect_alone("restore", first, admin)
            for s in others:
                shutil.rmtree(c.nodes[s].data)
                c.start(s)
            return bool(until(c.whole, 60))

        def try_revoked() -> None:
            while not restored.wait(0.02):
                seen.update(c.call(s, "GET", "/v1/cluster", token=revoked_later, timeout=0.5)[0] for s in c.servers)

        def verdict(s: str, t: str) -> int:
            status, body = c.call(s, "GET", "/v1/cluster", token=t)
            return status in (200, 401) and body.get("error", {}).get("code") != "token_suspended" and status

        restored = threading.Event()
        seen: set[int] = set()
        kept, dead, revoked_later = token("kept"), token("dead"), token("revoked-later")
        self.surely(lambda: self.write("late", "DELETE", "/v1/tokens/dead"))
        secret("k", "sEcReT-before-the-backup")
        run("stopped-later")
        before = {name: up(name) for name in ("victim-g1", "counter")} | {"stays": run("stays")}
        said("a backup is saved", 0, c.cli("snapshot", "save", c.root / "backup").returncode)
        later, unknown = token("later"), run("added-later", replicas=2)
        secret("k", "sEcReT-after-the-backup")
        secret("k2", "sEcReT-only-later")
        self.delete("stopped-later")
        self.surely(lambda: self.write("late", "DELETE", "/v1/tokens/revoked-later"))
        until(lambda: not up("stopped-later"), 10)
        for s in c.servers:
            c.kill(s)
        self.log("restore_began", t=now())
        c.epochs.clear()  # so that an answer in the old epoch is recorded
        first = c.servers[-1]
        shutil.rmtree(c.nodes[first].data)

        def restore(*flags: str) -> subprocess.CompletedProcess[str]:
            return c.inside(first, c.bin, "snapshot", "restore", c.root / "backup", *flags, *c.flags(first), check=False)

        said("a restore into an empty folder that names no authority is refused", True, restore().returncode != 0)
        done = restore("--keep-authority")
        said("the restore runs", 0, done.returncode and done.stderr)
        (thief := threading.Thread(target=try_revoked, daemon=True)).start()
        said("the cluster is whole after it", True, rejoin(first, (c.nodes[first].data / "admin.token").read_text().strip()))
        for s in c.servers:
            for what, t, want in (
                ("older token works", kept, 200),
                ("token revoked before it stays revoked", dead, 401),
                ("later token is gone", later, 401),
                ("token revoked after the backup stays revoked", revoked_later, 401),
            ):
                said(f"after the restore, the {what}", want, until(lambda: verdict(s, t), 10))
        restored.set()
        thief.join()
        said("the token revoked after the backup worked for a moment", False, 200 in seen)
        said("secrets are those of the backup", ["k", "shared", "talk"], sorted(x["name"] for x in self.get("/v1/secrets")[1]["secrets"]))
        said("the later job is unknown", 404, self.get("/v1/jobs/added-later")[0])
        run("after-restore", replicas=3)  # its task ids were used before the restore too
        self.use_secret("k", "sEcReT-before-the-backup", "after a restore, a task gets the backup's secret")
        until(lambda: not alive(unknown), 25, 0.5)
        said("hosts stop the tasks that the backup does not know", [], alive(unknown))
        said(
            "hosts start those that it does, within 25 s",
            True,
            bool(until(lambda: alive(up("stopped-later")), 25, 0.5)) or self.get("/v1/jobs/stopped-later")[1].get("tasks"),
        )
        said("new jobs run", 3, until(lambda: len(alive(up("after-restore"))) == 3 and 3, 15, 0.5))
        for name, pids in before.items():
            said(f"{name} keeps its processes", pids, alive(pids) and up(name))
        survivor, newest = c.leader(), token("newest")
        secret("k", "sEcReT-before-recover")
        for s in c.servers:
            c.kill(s)
        done = c.inside(survivor, c.bin, "server", "--recover", *c.flags(survivor), check=False)
        said("--recover runs", 0, done.returncode and done.stderr)
        c.epochs.clear()
        said("the cluster is whole after --recover", True, rejoin(survivor, c.token))
        said("the survivor's last token works", 200, self.get("/v1/cluster", 10, token=newest)[0])
        self.use_secret("k", "sEcReT-before-recover", "after --recover, a task gets the survivor's secret")
        for name, pids in before.items():
            said(f"{name} keeps its processes through --recover", pids, alive(pids) and up(name))

    def moved_volume(self) -> None:
        """volumes.md's move, with a copy that is first missing, then wrong in one byte, and then right."""
        name, job = "x-moved", self.store_job | dict(replicas=1)

        def said(what: str, want: object, got: object) -> None:
            (self.expect("move", what, want, got))

        def endpoints() -> Any:
            return self.endpoints(name)

        def volumes() -> Any:
            return self.get(f"/v1/volumes?job={name}")[1]["volumes"]

        self.surely(lambda: self.put("late", name, job), 15)
        old, values = until(endpoints, 30)[0], [uuid.uuid4().hex[:16] for _ in range(20)]
        assert all(fetch(old["address"], "/" + value)[0] == 200 for value in values)
        self.delete(name)
        assert until(lambda: self.job(name)["state"] == "stopped", 30)
        host, source = next(d for d in self.c.stores if d != old["host"]), Path(volumes()[0]["path"])
        home = next(Path(v["path"]) for v in self.get("/v1/volumes")[1]["volumes"] if v["host"] == host and v["path"]).parent
        said("the move is accepted", 200, self.write("late", "POST", f"/v1/volumes/{name}/move", dict(replica=0, to=host))[0])
        self.surely(lambda: self.put("late", name, job), 15)
        said("the replica serves with no copy", [], until(endpoints, 6))
        sh("cp", "-a", source, staged := self.c.nodes[host].disk / source.name)
        with open(staged / "data/log", "r+b") as log:
            log.write(b"!")
        staged.rename(home / source.name)
        said("the replica serves from a copy of the right size with one wrong byte", [], until(endpoints, 8))
        sh("cp", "-a", source, home)
        new = until(endpoints, 40)
        said(
            "the replica serves from the right copy, with every write",
            [[host, "".join(values)]],
            [[e["host"], json.loads(fetch(e["address"], "/all")[1])["log"]] for e in new],
        )
        said("the source is kept", True, (source / "data/log").exists())
        self.delete(name)
