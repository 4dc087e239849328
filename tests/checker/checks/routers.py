"""Checks of calls between jobs. Callers note what they sent and got, and replicas what they received. Only GET is declared idempotent."""

import math
from collections import Counter, defaultdict

from record import SILENT, Json, Record, Report

from checks.registry import Evidence, promise


def calls(r: Record) -> list[Json]:
    """In the order of their answers, each with the notes of the replicas that received it."""
    received = defaultdict(list)
    for n in r.h["task"]:
        if n["what"] == "received":
            received[n["id"]].append(n)
    return [dict(n, received=received[n["id"]]) for n in r.h["task"] if n["what"] == "called"]


def answered(q: Json) -> bool:
    return q["got"] in ("200", "500")


def name(r: Record, q: Json) -> str:
    return f"{q['method']} {q['id']} ({q['how']}) from {q['host']} to {q['callee']} {r.at(q['t0'])}"


@promise("a router delivers an undeclared request at most once, and an idempotent one at most three times", 50)
def deliveries(r: Record, bad: Report) -> Evidence:
    found = calls(r)
    for q in found:
        if len(q["received"]) > (3 if q["method"] == "GET" else 1):
            bad(f"{name(r, q)} was delivered {len(q['received'])} times")
        if q["got"] == "503" and q["received"]:
            bad(f"{name(r, q)} got 503, though a replica received it: {q['body']}")
    n = sum(q["method"] == "POST" and q["received"] != [] and not answered(q) for q in found)
    return n, f"{len(found)} calls; {n} undeclared ones broke after their delivery; {sum(len(q['received']) > 1 for q in found)} were retried or hedged"


@promise("a call reaches only the job that it names, and gets its own answer", 10)
def destinations(r: Record, bad: Report) -> Evidence:
    found = calls(r)
    for q in found:
        if strangers := {n["job"] for n in q["received"]} - {q["callee"]}:
            bad(f"{name(r, q)} reached {strangers}")
        if answered(q):
            if q["body"] not in [f"{q['id']} {n['task']}" for n in q["received"]] or (q["got"] == "500") != (q["how"] == "fail"):
                bad(f"{name(r, q)} got {q['got']} {q['body']!r}, which no replica gave it")
        elif not q["got"].endswith("Error") and not (q["got"] in ("502", "503") and q["body"].startswith("tailbound:")):
            bad(f"{name(r, q)} got {q['got']!r} {q['body']!r}, which is no answer of a router's")
    n = 0
    for x in r.h["reused_port"]:
        mine = [q for q in found if q["callee"] == x["callee"]]
        if x["same"] and any(map(answered, mine)):
            n += sum(x["t0"] < q["t0"] < x["t1"] for q in mine)
    return n, f"{len(found)} calls, {n} of them to an old endpoint whose port another job had taken"


@promise("no call fails while a replica is reachable, unless it may have been delivered and is not idempotent", 1000)
def reachable(r: Record, bad: Report) -> Evidence:
    """A router surely knows the replicas that have answered through it. One that is stopping, or whose host is silent, may have been withdrawn."""
    stopped = {e["task"]: e["time"] for e in reversed(r.events) if e["kind"] in ("stopping", "released")}
    lives = {p["os_pid"]: p for p in r.procs.values() if p["job"].endswith("-echo")}
    known: dict[tuple[str, str], dict[int, float]] = defaultdict(dict)  # for each run of a caller: when each process first answered it
    excused: Counter[str] = Counter()
    found = [q for q in calls(r) if q["t"] < r.end - 1]

    def reached(p: Json, q: Json) -> bool:
        return (
            q["t"] + 1 < min(p["last"], stopped.get(p["task"], math.inf))
            and not r.during(p["host"], (*SILENT, "unreachable", "tasks_emptied"), last_heard(r, q["host"], q["t0"]) - 5, q["t"])
            and not (q["how"] == "drop" and any(n["task"] == p["task"] for n in q["received"]))
        )

    for q in found:
        replicas = known[q["id"].split("-")[0], q["callee"]]
        if answered(q):
            for n in q["received"]:
                replicas.setdefault(n["pid"], q["t"])
            continue
        mine = [lives[pid] for pid, t in replicas.items() if t < q["t0"] and pid in lives]
        if r.during(q["host"], ("reboot", "router_killed"), q["t0"] - 0.1, q["t"]):
            excused["its router died"] += 1
        elif r.during(q["host"], ("holder_killed", "tasks_emptied"), q["t0"] - 1, q["t"]):
            excused["its router lost its sockets or its folder"] += 1
        elif q["method"] == "POST" and q["got"] == "502" and (q["how"] == "drop" and q["received"] or any(broke(r, p, q) for p in mine)):
            excused["its replica hung up, and it is not idempotent"] += 1
        elif not any(reached(p, q) for p in mine):
            excused["no replica that its router surely knew was reachable"] += 1
        else:
            bad(f"{name(r, q)} got {q['got']} after {q['t'] - q['t0']:.2f} s, with {[p['host'] for p in mine if reached(p, q)]} in reach: {q['body']}")
    return len(found), f"{len(found)} calls; excused: {dict(excused)}"


def broke(r: Record, p: Json, q: Json) -> bool:
    """Whether a connection to that process may have broken under the call. One to a host that lost power breaks when it is next used."""
    return bool(q["t0"] - 1 < p["last"] < q["t"] or p["last"] < q["t"] and r.during(p["host"], ("reboot",), q["t0"] - 30, q["t"]))


def last_heard(r: Record, host: str, t: float) -> float:
    """The latest time up to `t` at which nothing kept the host's agent from its relays."""
    away = [c["o0"] for c in r.during(host, (*SILENT, "deaf", "disk_stall", "disk_full"), t - 4, t) if c["o0"] < t]
    return last_heard(r, host, min(away)) if away else t


@promise("calls go on without agents, relays or servers", 20)
def autonomy(r: Record, bad: Report) -> Evidence:
    """`reachable` judges each call. This shows that calls were made, and answered, in each kind of outage."""
    found = [q for q in calls(r) if q["t"] < r.end]

    def away(nodes: list[str], q: Json) -> bool:
        return all(any(c["t0"] < q["t0"] < c["t1"] for c in r.during(n, ("down", "paused"), q["t0"], q["t0"])) for n in nodes)

    counts = {}
    for what, nodes in (("its agent", None), ("relays", r.run["relays"]), ("servers", r.run["servers"])):
        made = [q for q in found if away(nodes or [q["host"]], q)]
        counts[what] = sum(map(answered, made)), len(made)
        if made and not counts[what][0]:
            bad(f"none of {len(made)} calls without {what} was answered")
    return min(n for n, _ in counts.values()), "answered without " + "; ".join(f"{what}: {n} of {made}" for what, (n, made) in counts.items())


@promise("every router comes to use every replica", 10)
def convergence(r: Record, bad: Report) -> Evidence:
    """In the last 10 s of the run, when the faults are over."""
    stopped = {e["task"] for e in r.events if e["kind"] == "stopping"}
    live = [p for p in r.procs.values() if p["t"] < r.end - 20 and p["last"] > r.end - 1 and p["task"] not in stopped]
    used = {(q["task"], n["task"]) for q in calls(r) if r.end - 10 < q["t0"] < r.end for n in q["received"]}
    pairs = [(a, b) for a in live if a["job"].startswith("x-call") for b in live if b["job"].endswith("-echo")]
    for a, b in pairs:
        if (a["task"], b["task"]) not in used:
            bad(f"{a['host']} sent nothing to {b['job']} task {b['task']} on {b['host']} in the last 10 s")
    return len(pairs), f"{len(pairs)} pairs of a caller and a replica"
