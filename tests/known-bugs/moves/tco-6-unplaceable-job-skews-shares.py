"""One queued task of a third team, which no host suits, keeps two teams of equal weight at 10 tasks to 2.
--control: no such task."""

from lib import CONTROL, main, until


def case(c):
    c.extra = {f"h{n}": ["--volume-dir", c.root / "volumes"] for n in range(1, 4)}
    c.up(hosts=3)
    for team, weight in dict(a=1, b=1, c=4).items():
        c.cli("team", "set", team, "--weight", weight)
    job = dict(name="work", command=["/bin/sleep", "999"], tasks=40, cpu=0.1, memory="500MiB")
    running = lambda team: c.get(f"/v1/jobs/work?team={team}")["counts"]["running"]
    c.apply(job | dict(team="a"))
    until(lambda: running("a") == 12, 30, "a full cluster")
    if not CONTROL:
        c.apply(job | dict(team="c", tasks=1, require=dict(gpu="yes")))
    c.apply(job | dict(team="b"))
    if not until(lambda: running("b") >= 5, 50, step=1):
        return f"after 50 s, teams of equal weight run {running('a')} and {running('b')} tasks"


main(case)
