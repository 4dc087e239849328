"""The record of a run: one JSON object on each line, each with a `type`. The checks read nothing else."""

import bisect
import json
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]
History = dict[str, list[Json]]
Report = Callable[[str], object]  # takes a violation

UNKNOWN = (0, 504)
SILENT = ("down", "paused", "unheard", "reboot", "stopped")

AGENT = ("down", "paused", "stopped", "reboot", "disk_stall", "tasks_emptied", "keeper_paused")


def ok(status: int) -> bool:
    return status // 100 == 2


def load(path: Path) -> History:
    history = defaultdict(list)
    for line in open(path):
        entry = json.loads(line)
        history[entry["type"]].append(entry)
    return history


def commit_times(writes: list[Json]) -> Callable[[int], float]:
    """For an entry, when a client first saw it or a later one acknowledged. An event's own time is that of its draft."""
    acks = sorted((w["answer"]["index"], w["t1"]) for w in writes if ok(w["status"]) and "index" in w["answer"] and w["answer"].get("changed", True))
    for i in range(len(acks) - 2, -1, -1):
        acks[i] = (acks[i][0], min(acks[i][1], acks[i + 1][1]))
    return lambda index: float(acks[min(bisect.bisect_left(acks, (index,)), len(acks) - 1)][1])


def true_times(events: list[Json], committed: Callable[[int], float], steps: list[Json]) -> list[Json]:
    """An event bears its leader's clock. While that is stepped, or fleet time is, it gets the time of its commit."""

    def mend(e: Json) -> Json:
        t = committed(e["index"])
        return dict(e, time=t) if abs(e["time"] - t) > 0.3 and any(c["o0"] < t < c["o1"] + 1 for c in steps) else e

    return [mend(e) for e in events]


class Record:
    def __init__(self, h: History) -> None:
        self.h, self.run = h, h["run"][0]
        self.end: float = h["end"][0]["t"]
        self.writes = [w for w in h["write"] if w["t0"] < self.end]
        self.samples = [s for s in h["sample"] if s["t"] < self.end]
        self.lists: dict[str, dict[int, Json]] = defaultdict(dict)
        for page in h["events"]:
            self.lists[page["source"]].update((e["sequence"], e) for e in page["events"])
        self.events = [e for _, e in sorted(self.lists[self.run["servers"][-1]].items())]
        self.workers = [x for x in self.run["hosts"] if x[0] == "w"]
        self.committed = commit_times(self.writes)
        self.events = true_times(self.events, self.committed, [s for s in h["step"] if s["leader"] or s["fleet"]])
        self.by_job, self.by_task, self.conds, self.notes = defaultdict(list), defaultdict(list), defaultdict(list), defaultdict(list)
        for e in self.events:
            self.by_job[e["job"]].append(e)
            self.by_task[e["task"]].append(e)
        for c in h["cond"]:
            self.conds[c["node"]].append(c)
        for n in h["task"]:
            self.notes[n["job"]].append(n)
        self.spec = {w["job"]: w for w in self.writes if "memory" in w}
        self.procs = {p["pid"]: dict(p, last=p["t"]) for p in h["proc"] if p["t"] < self.end}
        for s in self.samples:
            for pid in s["live"]:
                if pid in self.procs:
                    self.procs[pid]["last"] = s["t"]

    def during(self, nodes: str | Iterable[str], whats: tuple[str, ...], t0: float, t1: float) -> list[Json]:
        """The conditions that may have held at some time from t0 to t1."""
        return [
            c
            for n in ([nodes] if isinstance(nodes, str) else nodes)
            for c in self.conds[n]
            if (not whats or c["what"] in whats) and c["o0"] <= t1 and c["o1"] >= t0
        ]

    def stays(self, task: int, index: int) -> bool:
        """Whether a task held its room before that entry."""
        earlier = {e["kind"] for e in self.by_task[task] if e["index"] < index}
        return "reserved" in earlier and "released" not in earlier

    def outages(self, least: float) -> list[tuple[float, float]]:
        """The times of over `least` seconds in which no write was acknowledged."""
        acks = sorted(w["t1"] for w in self.writes if ok(w["status"]))
        return [(t0, t1) for t0, t1 in zip(acks, acks[1:]) if t1 - t0 > least]

    def faults(self, t: float) -> list[str]:
        return [f["name"] for f in self.h["fault"] if f["t0"] - 1 <= t <= (f["whole"] or f["t1"]) + 1]

    def misdated(self, job: str) -> list[tuple[range, range]]:
        """For each step of fleet time: the true seconds in which that job's hosts may have had the wrong time, and the dates that they gave them."""
        path, found = [*{p["host"] for p in self.procs.values() if p["job"] == job}, *self.run["relays"]], []
        for s in self.h["step"]:
            if not s["fleet"]:
                continue
            cuts = self.during(path, (*SILENT, "deaf", "slow"), s["o0"], s["o1"] + 3)  # a host keeps the wrong time until it hears a server
            waits = [c["o0"] for c in cuts if job != "x-timed" and c["what"] in AGENT and c["node"] in self.run["hosts"]]  # spans are dated as they arrive
            true = range(int(min([s["o0"], *waits])) - 1, int(max([s["o1"]] + [c["o1"] + 2 for c in cuts])) + 4)
            found.append((true, range(true.start + s["by"], true.stop + s["by"])))
        return found

    def at(self, t: float) -> str:
        return f"at +{t - self.run['t']:.2f} s {self.faults(t)}"

    def expected(self, name: str, bad: Report) -> int:
        found = [e for e in self.h["expect"] if e["promise"] == name]
        for e in found:
            if e["want"] != e["got"]:
                bad(f"{e['what']}: expected {e['want']}, got {e['got']}")
        return len(found)
