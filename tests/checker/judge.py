"""Judges a record against each promise."""

from dataclasses import dataclass

import checks.answers
import checks.bounds
import checks.deploys
import checks.drills
import checks.latency
import checks.ledger
import checks.operations
import checks.protection
import checks.routers
import checks.tasks  # noqa: F401
from checks.registry import CHECKS
from record import History, Record


@dataclass
class Result:
    name: str
    key: str
    violations: list[str]
    evidence: str
    thin: bool
    n: int


def judge(entries: History, only: str | None = None) -> list[Result]:
    r, results = Record(entries), []
    for name, least, body in CHECKS:
        if only and body.__name__ != only:
            continue
        violations: list[str] = []
        n, evidence = body(r, violations.append)
        results.append(Result(name=name, key=body.__name__, violations=violations, evidence=evidence, thin=n < least, n=n))
    return results


def show(results: list[Result], partial: bool = False) -> None:
    for x in results:
        print(f"{'BROKEN' if x.violations else 'THIN' if x.thin and not partial else 'held' if x.n else 'n/a':7}{x.name}: {x.evidence}")
        for v in x.violations[:8]:
            print("         -", v[:420])
        if len(x.violations) > 8:
            print(f"         ... {len(x.violations)} in all")
