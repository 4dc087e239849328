"""XU-5: a host that a database fills makes `forecast` ask for hosts that nothing needs.

`db` has one of three hosts to itself, and `web` runs on the other two. At four times the traffic, `web` still fits those
two, by `plan` and by the forecast for a cell of only those two. `--control` has a small `db`, which leaves room beside it.
"""

import json
import os

from lib import CONTROL, CannotJudge, main, say
from shop import as_json, service


def case(c):
    for host, cpu in zip(("h1", "h2", "h3"), sorted(os.sched_getaffinity(0)) * 3):
        c.extra[host] = ["--cpus", cpu]
    c.up(hosts=3)
    c.apply(service("db", require=dict(host="h1"), memory="128MiB" if CONTROL else "2GiB", **{"class": "reserved"}), "--wait")
    web = service("web", promise="p99 under 300 ms at 20 rps", replicas=2, max_replicas=30, cpu=0.03, memory="64MiB")
    c.apply(web, "--wait")
    say(c.cli("forecast", "--traffic", "web=4x").text)
    with_db = as_json(c, "forecast", "--traffic", "web=4x")

    (file := c.root / "larger.json").write_text(json.dumps(web | dict(promise="p99 under 300 ms at 80 rps", replicas=16)))
    plan = c.cli("plan", file, check=False)
    say("plan for 16 replicas at 80 a second:", plan.returncode, plan.text.splitlines()[-1])
    c.cli("stop", "db", "--wait")
    say("without db and its host:", c.cli("forecast", "--traffic", "web=4x", "--lose", "h1").text)
    if plan.returncode or as_json(c, "forecast", "--traffic", "web=4x", "--lose", "h1")["hosts_to_add"]:
        raise CannotJudge("web does not fit the two other hosts")
    if with_db["hosts_to_add"]:
        return f"the three hosts are enough, and the forecast says: {with_db['summary']}"


main(case)
