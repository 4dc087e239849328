"""A rollback from B to A fails, and B serves on. A canary C then ends B with no promotion. --control: no rollback."""

from lib import CONTROL, CannotJudge, main, say, until
from versions import serving, up, web


def case(c):
    up(c)
    c.apply(web("web", "A", dict(NEEDS_ABSENT=str(c.root / "migrated"))), "--wait")
    c.apply(web("web", "B"), "--wait")
    (c.root / "migrated").touch()
    if not CONTROL and c.cli("rollback", "web", "--wait", check=False).returncode != 4:
        raise CannotJudge("the rollback did not fail")
    if serving(c, "web") != ["B"]:
        raise CannotJudge("B does not serve")
    say(c.apply(web("web", "C", canary=dict(replicas=1)), check=False).text)
    if until(lambda: serving(c, "web") == ["C"], 20):
        return f"only the unpromoted canary serves; {c.cli('rollback', 'web', '--to', 2, check=False).text}"


main(case)
