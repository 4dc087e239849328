"""Builds the workspace once, and turns its tests, the lints and the known bugs into jobs."""

import json
import math
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from pool import Job

ROOT = Path(__file__).resolve().parents[2]
CONFIG_FILE = ".config/tests.toml"
CONFIG = tomllib.loads((ROOT / CONFIG_FILE).read_text())
TARGET = ROOT / "target"
BUILD = ROOT / os.environ.get("CARGO_TARGET_DIR", TARGET)
# Any other choice of packages or features would build the crates again.
EVERYTHING = ["--workspace", "--all-features", "--locked"]
DEFAULT_TIMEOUT_SECONDS = 300
MACHINE_CPUS = 4
CASE_CPUS = 4


@dataclass(frozen=True)
class Program:
    """A compiled test program."""

    name: str
    file: str
    package: Path

    def list(self, *flags: str) -> set[str]:
        listing = subprocess.check_output([self.file, "--list", "--format=terse", *flags], text=True)
        return {line.removesuffix(": test") for line in listing.splitlines()}


@dataclass(frozen=True)
class Test:
    program: Program
    path: str

    @property
    def name(self) -> str:
        return f"{self.program.name} {self.path}"


def build() -> list[Test]:
    """Gives every test that is not marked `#[ignore]`."""
    cargo = subprocess.run(["cargo", "test", *EVERYTHING, "--no-run", "--message-format=json-render-diagnostics"], cwd=ROOT, stdout=subprocess.PIPE)
    if cargo.returncode:
        sys.exit("the build failed")
    tests = []
    for message in map(json.loads, cargo.stdout.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            manifest, target = Path(message["manifest_path"]), message["target"]
            package = tomllib.loads(manifest.read_text())["package"]["name"].removeprefix("tailbound-")
            program = Program(f"{package}/{target['name'] if target['kind'] == ['test'] else 'lib'}", message["executable"], manifest.parent)
            tests += [Test(program, path) for path in program.list() - program.list("--ignored")]
    return sorted(tests, key=lambda test: test.name)


def passes(count: int) -> str:
    return rf"^test result: ok\. {count} passed"


def on_this_kernel(tests: list[Test]) -> Iterator[Job]:
    # The tests that install Python packages have no network.
    env = {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(TARGET / "ci-tools/wheels")}
    for test in tests:
        rule = next(rule for rule in CONFIG["rule"] if re.search(rule["match"], test.name))
        if rule["lane"] != "cgroup-v2":
            yield Job(
                rule.get("phase", "clusters"),
                rule["lane"],
                test.name,
                [test.program.file, "--exact", test.path, "--nocapture"],
                test.program.package,
                rule["cpus"],
                rule.get("timeout", DEFAULT_TIMEOUT_SECONDS),
                env,
                shares=[*rule.get("shares", []), *(name for name, pattern in CONFIG["shares"].items() if re.search(pattern, test.name))],
                seconds=rule.get("seconds", 0),
                is_light=rule.get("light", False),
                proof=passes(1),
                power=rule["cpus"] if rule.get("power") else None,
            )


def on_cgroup_v2(tests: list[Test], is_wanted: Callable[[str], bool]) -> Iterator[Job]:
    for suite in CONFIG["cgroup-v2"]:
        chosen: dict[Program, list[str]] = {}
        for pattern in suite["match"]:
            matching = [test for test in tests if re.search(pattern, test.name)]
            if not matching:
                sys.exit(f"{CONFIG_FILE}: no test matches {pattern!r}")
            for test in matching:
                if is_wanted(test.name):
                    chosen.setdefault(test.program, []).append(test.path)
        for program, paths in chosen.items():
            machines = math.ceil(len(paths) / suite["per_machine"])
            for number in range(machines):
                share = paths[number::machines]
                command = ["scripts/test-cgroup-v2", program.file, "--exact", *share]
                name = f"{program.name} {number + 1} of {machines}"
                yield Job("machines", "cgroup-v2", name, command, ROOT, MACHINE_CPUS, 600, seconds=suite["seconds"], proof=passes(len(share)))


def doc_tests() -> Job:
    return Job("deterministic", "core", "doc tests", ["cargo", "test", *EVERYTHING, "--offline", "--doc"], ROOT, 2, 600, shares=["everything"])


def lints() -> Iterator[Job]:
    for name in subprocess.check_output([ROOT / "scripts/lint", "--list"], text=True).split():
        yield Job("deterministic", "lint", name, ["scripts/lint", name], ROOT, 16 if name == "clippy" else 2, 900, shares=["everything"])


def known_bugs(public: Path) -> Iterator[Job]:
    """Tasks run as users of their own, so the cases get a copy of the program in `public`, which any user can read."""
    folder = ROOT / "tests/known-bugs"
    rows = [line.split() for line in (folder / "cases.txt").read_text().splitlines() if not line.startswith("#")]
    commands = {id: command for id, _share, _pace, *command in rows}
    env = {"TAILBOUND_BIN": str(shutil.copy(BUILD / "debug/tailbound", public))}
    for id in CONFIG["known-bugs"]["strict"]:
        if id not in commands:
            sys.exit(f"{CONFIG_FILE}: {id} is not in cases.txt")
        # A script that crashes also exits with 1, so it must say that it saw the bug.
        yield Job("machines", "known-bugs", id, ["/usr/bin/python3", "-B", *commands[id]], folder, CASE_CPUS, 480, env, code=1, proof="^(BUG:|FAIL) ")
