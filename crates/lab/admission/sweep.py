#!/usr/bin/env python3
"""Kernel-level sweeps behind admission's constants, with no scheduler: sweep.py PROGRAM neighbour|fullness.

Needs root, cgroup v1 and 8 CPUs. Tasks get CPUs 0-3, and clients 4-7.
"""
import json, os, subprocess, sys, time
from pathlib import Path
from typing import Any

PROGRAM = sys.argv[1]
OWN = {c: p for _, cs, p in (l.strip().split(":", 2) for l in open("/proc/self/cgroup")) for c in cs.split(",")}
SETTLE, SECONDS = 2, 12


class Task:
    def __init__(self, name: str, args: str, cpus: str = "0-3", **knobs: int) -> None:
        self.dirs = [f"/sys/fs/cgroup/{c}{OWN[c]}/sweep-{name}" for c in ("cpu", "cpuacct")]
        for folder in self.dirs:
            os.mkdir(folder)
        for knob, value in knobs.items():
            Path(f"{self.dirs[0]}/cpu.{knob}").write_text(str(value))
        def join() -> None:
            for folder in self.dirs:
                Path(f"{folder}/cgroup.procs").write_text("0")
        command = ["taskset", "-c", cpus, PROGRAM, "lab", *args.split()]
        self.process = subprocess.Popen(command, preexec_fn=join, stdout=subprocess.DEVNULL)

    def used(self) -> float:
        return int(open(f"{self.dirs[1]}/cpuacct.usage").read()) / 1e9

    def end(self) -> None:
        self.process.kill()
        self.process.wait()
        for folder in self.dirs:
            os.rmdir(folder)


def drive(tasks: list[Task], rates: list[int], target: int, judged: int) -> dict[str, Any]:
    time.sleep(0.5)
    load = lambda i, rate: f"taskset -c 4-7 {PROGRAM} lab load --to 127.0.0.1:{9100 + i} --rate {rate} --seed {i} --seconds {SETTLE + SECONDS} --target {target}ms"
    clients = [subprocess.Popen(load(i, r).split(), stdout=subprocess.PIPE) for i, r in enumerate(rates)]
    time.sleep(SETTLE)
    before = [task.used() for task in tasks]
    time.sleep(SECONDS - 1)
    cores = [round((task.used() - b) / (SECONDS - 1), 2) for task, b in zip(tasks, before)]
    runs = [[json.loads(l) for l in c.communicate()[0].splitlines()][SETTLE:-1] for c in clients][:judged]
    for task in tasks:
        task.end()
    return {"cores": cores, "sum": round(sum(cores), 2),
            "late%": round(max(100 * sum(w["late"] or 0 for w in r) / max(1, sum(w["count"] for w in r)) for r in runs), 2),
            "median p99": max(sorted(w["p99_ms"] or 1e3 for w in r)[len(r) // 2] for r in runs)}


def service(i: int, work_us: int, **knobs: Any) -> Task:
    return Task(f"s{i}", f"service --port {9100 + i} --bind 127.0.0.1 --work {work_us}us", **knobs)


def rate_for(cores: float, work_us: int) -> int:
    probe = int(2e6 / (work_us + 50))
    return int(probe * cores / drive([service(0, work_us)], [probe], 25, 1)["sum"])


def neighbour() -> None:
    options: dict[str, dict[str, Any]] = {
        "equal": {"shares": 2048}, "1/4": {"shares": 512}, "1/16": {"shares": 128}, "1/64": {"shares": 32},
        "idle": {"idle": 1}, "quota": {"shares": 2048, "cfs_period_us": 10000, "cfs_quota_us": 20000},
        "cpuset": {"shares": 2048, "cpus": "2-3"}}
    full = rate_for(2, 500)
    for share in (0.75, 1.0):
        for name, knobs in options.items():
            tasks = [service(0, 500, shares=2048), Task("hog", "batch --kind cpu --threads 4", **knobs)]
            print(share, name, drive(tasks, [int(full * share)], 25, 1), flush=True)
    for name in ("equal", "1/4", "1/16", "1/64"):
        tasks = [service(0, 500, **options[name]), Task("hog", "batch --kind cpu --threads 4", shares=2048)]
        print("reserved service beside a guaranteed hog", name, drive(tasks, [full // 2], 25, 1), flush=True)


def fullness() -> None:
    for work_us, target, count in ((500, 25, 7), (100, 10, 4), (2000, 25, 6), (5000, 50, 4)):
        full = rate_for(4, work_us)
        for share in (0.65, 0.75, 0.85, 0.92):
            tasks = [service(i, work_us) for i in range(count)]
            print(work_us, target, count, share, drive(tasks, [int(full * share / count)] * count, target, count), flush=True)


{"neighbour": neighbour, "fullness": fullness}[sys.argv[2]]()
