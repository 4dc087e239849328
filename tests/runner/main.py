"""Builds once, and then runs the lints and tests in phases. See contributing/testing.md."""

import argparse
import contextlib
import dataclasses
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Generator, Iterator
from pathlib import Path

import plan
import pool
import speed
from pool import Job, Outcome

LANES = ["lint", "core", "cluster", "peers", "faults", "cgroup-v2", "known-bugs"]
# The phases in order, each with how many of its jobs may run at once. No phase starts before the last has ended.
PHASES = {"deterministic": None, "sockets": None, "machines": None, "clusters": None, "recovery": 1, "faults": 3}
LOGS = plan.TARGET / "test-logs"
# The thousands of tests that pass more quickly than this are only counted.
NOTABLE_SECONDS = 1
GIST_LINES, GIST_COLUMNS = 8, 240
# What `tailbound_patience` prints after a wait that used over a third of its limit.
THIN_MARGIN = re.compile(r"thin margin: waited ([\d.]+) s of ([\d.]+) s for (.*)")


def choose(lanes: list[str], filters: list[str], public: Path) -> list[Job]:
    def is_wanted(name: str) -> bool:
        return not filters or any(re.search(pattern, name) for pattern in filters)

    tests = [] if lanes == ["lint"] else plan.build()
    jobs = [*plan.lints(), *plan.on_this_kernel(tests), plan.doc_tests()]
    if "known-bugs" in lanes:
        jobs += plan.known_bugs(public)
    jobs = [job for job in jobs if job.lane in lanes and is_wanted(job.name)]
    if "cgroup-v2" in lanes:
        jobs += plan.on_cgroup_v2(tests, is_wanted)
    return jobs


def line(outcome: Outcome) -> str:
    return f"{'FAIL' if outcome.failure else 'ok':4} {outcome.seconds:6.1f} s  {outcome.job.lane:10} {outcome.job.name}"


def run_phase(jobs: list[Job], at_once: int | None) -> Generator[Outcome, None, None]:
    """The machine's speed is measured before and after the phase, when nothing else runs."""
    given = {power: speed.equivalent(power) for power in {job.power for job in jobs if job.power}}
    outcomes = pool.run([dataclasses.replace(job, cpus=given[job.power]) if job.power else job for job in jobs], LOGS, at_once)
    if all(cpus == power for power, cpus in given.items()):
        yield from outcomes
        return
    for power, cpus in given.items():
        print(f"This machine is slow, so {cpus} of its CPUs stand for {power}.", flush=True)
    ended = list(outcomes)
    too_many = {power for power, cpus in given.items() if speed.was_too_many(cpus, power)}
    for outcome in ended:
        if outcome.job.power in too_many:
            outcome.failure = outcome.failure or "got too many CPUs, since the machine became faster"
        yield outcome


def run_in_phases(jobs: list[Job]) -> Iterator[Outcome]:
    for phase, at_once in PHASES.items():
        if own := [job for job in jobs if job.phase == phase]:
            began = time.monotonic()
            with contextlib.closing(run_phase(own, at_once)) as outcomes:
                for outcome in outcomes:
                    yield outcome
                    if outcome.failure and phase == "deterministic":
                        return
            print(f"The phase {phase} took {time.monotonic() - began:.0f} s.", flush=True)


def thin_margins(outcome: Outcome) -> Iterator[tuple[float, float, str]]:
    """Each wait that used over a third of its limit, as its seconds, that limit and what it was for."""
    for waited, limit, what in THIN_MARGIN.findall(outcome.log.read_text(errors="replace")):
        yield float(waited), float(limit), f"{outcome.job.name}: {what}"
    if outcome.seconds > outcome.timeout / 3:
        yield outcome.seconds, outcome.timeout, f"{outcome.job.name}: the whole job"


def gist(outcome: Outcome) -> list[str]:
    """The start of a failed test's message, for a reader who sees only the end of the output."""
    message = outcome.log.read_text(errors="replace").partition(" panicked at ")[2]
    return [line[:GIST_COLUMNS] for line in message.splitlines()[:GIST_LINES]]


def report(outcomes: list[Outcome], planned: int, seconds: float) -> None:
    failed = [outcome for outcome in outcomes if outcome.failure]
    for outcome in failed:
        print(f"\n======== {outcome.job.name}, on CPUs {outcome.cpus}: {outcome.failure}\n{outcome.log.read_text(errors='replace')}")
    if margins := [margin for outcome in outcomes for margin in thin_margins(outcome)]:
        print("\nThese waits used over a third of their limits:")
        for waited, limit, what in sorted(margins, key=lambda margin: -margin[0] / max(margin[1], 1)):
            print(f"{waited:6.1f} of {limit:3.0f} s  {what}")
    print(f"\n{'lane':10} {'jobs':>5} {'CPU s held':>11} {'longest s':>10}")
    for lane in LANES:
        if own := [outcome for outcome in outcomes if outcome.job.lane == lane]:
            held = sum(it.seconds * len(it.cpus) for it in own)
            print(f"{lane:10} {len(own):5} {held:11.0f} {max(it.seconds for it in own):10.0f}")
    print(f"\nThat took {seconds:.0f} s on {len(os.sched_getaffinity(0))} CPUs. Each job's output is in {LOGS}.")
    for outcome in failed:
        print(f"{line(outcome)}: {outcome.failure}", *gist(outcome), sep="\n    ")
    print(f"{len(outcomes) - len(failed)} passed, {len(failed)} failed, {planned - len(outcomes)} not run")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument("words", nargs="*", metavar="LANE|FILTER", help=f"lanes ({', '.join(LANES)}), and regular expressions for names")
    parser.add_argument("--list", action="store_true", help="print the jobs, and run none")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each job N times, all of which must pass")
    args = parser.parse_intermixed_args()
    if os.geteuid() and not args.list:
        parser.error("it needs root, to make network namespaces; `cargo test --workspace` does not")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="tailbound-tests-") as public:
        os.chmod(public, 0o755)
        os.environ["TAILBOUND_TEST_FOLDERS"] = f"{plan.BUILD}:{public}"
        lanes = [lane for lane in LANES if lane in args.words] or LANES
        jobs = choose(lanes, [word for word in args.words if word not in LANES], Path(public)) * args.repeat
        if not jobs:
            parser.error("nothing matches; --list prints the names")
        if args.list:
            print(*(f"{job.phase:13} {job.lane:10} {job.cpus} {job.name}" for job in jobs), sep="\n")
            return 0
        shutil.rmtree(LOGS, ignore_errors=True)
        LOGS.mkdir(parents=True)
        # The build's writes would otherwise reach the disk while tests wait for it.
        subprocess.run(["sync", "--file-system", LOGS], check=True)
        began, outcomes = time.monotonic(), []
        for outcome in run_in_phases(jobs):
            outcomes.append(outcome)
            if outcome.failure or outcome.seconds >= NOTABLE_SECONDS:
                print(f"{len(outcomes):4}/{len(jobs)} {line(outcome)}", flush=True)
    report(outcomes, len(jobs), time.monotonic() - began)
    return int(any(outcome.failure for outcome in outcomes))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(f"interrupted; the jobs' output so far is in {LOGS}")
