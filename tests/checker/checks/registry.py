"""The list of checks."""

from collections.abc import Callable
from typing import TypeVar

from record import Record, Report

Evidence = tuple[int, str]  # how many observations a check judged, and a summary
Check = Callable[[Record, Report], Evidence]
C = TypeVar("C", bound=Check)
CHECKS: list[tuple[str, int, Check]] = []


def promise(name: str, least: int) -> Callable[[C], C]:
    """A check, which is thin on fewer than `least` observations."""

    def add(body: C) -> C:
        CHECKS.append((name, least, body))
        return body

    return add
