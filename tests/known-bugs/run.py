"""Runs the cases in cases.txt side by side, on the CPUs that it is allowed. See README.md."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
CPUS_PER_GROUP = 4
QUICK_LIMIT_SECONDS, SLOW_LIMIT_SECONDS = 480, 1200
# A case that is asked to stop gets this long to take its cluster down.
CLEAN_UP_SECONDS = 60
VERDICTS = {1: "expected failure", 0: "passed"}


@dataclass
class Case:
    id: str
    share: int
    is_slow: bool
    command: list[str]


@dataclass
class Running:
    case: Case
    cpus: str
    process: subprocess.Popen[bytes]
    began: float
    was_told: bool = False

    def enforce_limit(self) -> None:
        over = time.monotonic() - self.began - (SLOW_LIMIT_SECONDS if self.case.is_slow else QUICK_LIMIT_SECONDS)
        if over > CLEAN_UP_SECONDS:
            os.killpg(self.process.pid, signal.SIGKILL)
        elif over > 0 and not self.was_told:
            os.killpg(self.process.pid, signal.SIGTERM)
            self.was_told = True


def read_cases() -> list[Case]:
    rows = [line.split() for line in (HERE / "cases.txt").read_text().splitlines() if not line.startswith("#")]
    return [Case(id, int(share), pace == "slow", command) for id, share, pace, *command in rows]


def start(case: Case, cpus: str, logs: Path, extra: list[str]) -> Running:
    script, *words = case.command + extra
    with (logs / "_".join([Path(script).stem, *words])).open("w") as log:
        command = ["taskset", "-c", cpus, sys.executable, "-B", str(HERE / script), *words]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    return Running(case, cpus, process, time.monotonic())


def run(cases: list[Case], groups: list[str], logs: Path, extra: list[str]) -> Counter[str]:
    waiting = sorted(cases, key=lambda case: -case.share)
    free = dict.fromkeys(groups, CPUS_PER_GROUP)
    running: list[Running] = []
    tally: Counter[str] = Counter()
    while waiting or running:
        roomiest = max(free, key=lambda cpus: free[cpus])
        if waiting and free[roomiest] >= waiting[0].share:
            free[roomiest] -= waiting[0].share
            running.append(start(waiting.pop(0), roomiest, logs, extra))
        time.sleep(0.5)
        for one in list(running):
            if (code := one.process.poll()) is None:
                one.enforce_limit()
                continue
            running.remove(one)
            free[one.cpus] += one.case.share
            verdict = VERDICTS.get(code, "not judged")
            tally[verdict] += 1
            print(f"{verdict:16} {one.case.id:8} {time.monotonic() - one.began:4.0f} s  {' '.join(one.case.command)}", flush=True)
    return tally


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("ids", nargs="*", help="the bugs to run; by default, all but the slow ones")
    args = parser.parse_args()
    cases = read_cases()
    if unknown := set(args.ids) - {case.id for case in cases}:
        parser.error(f"no such bug: {' '.join(sorted(unknown))}")
    cpus = sorted(os.sched_getaffinity(0))
    groups = [",".join(map(str, cpus[at : at + CPUS_PER_GROUP])) for at in range(0, len(cpus) - CPUS_PER_GROUP + 1, CPUS_PER_GROUP)]
    if not groups:
        parser.error(f"it needs {CPUS_PER_GROUP} CPUs")
    chosen = [case for case in cases if (case.id in args.ids if args.ids else not case.is_slow)]
    logs = Path(tempfile.mkdtemp(prefix="known-bugs-"))
    tally = run(chosen, groups, logs, ["--control"] * args.control)
    print(", ".join(f"{verdict}: {count}" for verdict, count in tally.items()) + f". Logs are in {logs}")
    if 2 * tally["not judged"] > len(chosen):
        sys.exit("most cases could not judge, so the scripts or their set-up are broken")


main()
