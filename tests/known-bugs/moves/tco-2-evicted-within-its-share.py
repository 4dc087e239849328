"""A team that holds one host of four, the rest idle, is evicted when another team requires that host.
--control: the other team may use any host."""

from lib import CONTROL, main, say, until


def case(c):
    c.extra = {f"h{n}": ["--volume-dir", c.root / "volumes"] for n in range(1, 5)}
    c.up(hosts=4)
    for team in ("ads", "search"):
        c.cli("team", "set", team, "--weight", 1)
    job = dict(name="work", command=["/bin/sleep", "999"], tasks=4, max_running=4, cpu=0.1, memory="500MiB", require=dict(host="h1"))
    c.apply(job | dict(team="ads"))
    until(lambda: c.get("/v1/jobs/work?team=ads")["counts"]["running"] == 4, 30, "the tasks of ads")
    c.apply(job | dict(team="search") | (dict(require={}) if CONTROL else {}))
    evicted = until(lambda: [e for e in c.get("/v1/events")["events"] if e["kind"] == "evicted"], 25, step=1)
    say(c.cli("hosts").text)
    if evicted:
        return f"ads held a quarter of the cluster, with a share of half, and lost {len(evicted)} tasks: {evicted[0]['reason']}"


main(case)
