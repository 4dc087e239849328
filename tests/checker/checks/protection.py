"""Checks of throttling, guaranteed work and the states of promises."""

import bisect
import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator

import task
from record import SILENT, Json, Record, Report, ok

from checks.registry import Evidence, promise


def breaches(r: Record) -> Iterator[Json]:
    """For each breach and hog: its use from the 5 s deadline to the breach's end, as a share of its use before."""
    series = defaultdict(list)
    for s in r.samples:
        for pid, used in s["use"].items():
            series[int(pid)].append((s["t"], used))

    def rate(points: list[tuple[float, float]], t0: float, t1: float) -> float | None:
        i, j = bisect.bisect_left(points, (t0,)), bisect.bisect_left(points, (t1,)) - 1
        return (points[j][1] - points[i][1]) / (points[j][0] - points[i][0]) if j > i and points[j][0] - points[i][0] > (t1 - t0) - 1 else None

    for host in r.run["hosts"]:
        notes = r.notes[f"victim-{host}"]
        if not notes:
            continue
        acked, epoch = {n["tick"] // task.TICKS for n in notes if n["what"] == "acked"}, notes[0]["epoch"]
        for pid, points in series.items():
            if r.procs[pid]["host"] != host:
                continue
            calm = [x for t in range(epoch - task.PERIOD, int(r.end), task.PERIOD) if (x := rate(points, t + task.PERIOD - 5, t + task.PERIOD))]
            for t in range(epoch, int(r.end), task.PERIOD):
                after, before = rate(points, t + 7, t + task.BREACH), rate(points, t - 5, t)
                if after is None or not before or not {*range(t, t + task.BREACH)} <= acked:
                    continue
                usual = max(before, statistics.median(calm))  # it may still have been held back just before
                yield dict(
                    t=t,
                    job=r.procs[pid]["job"],
                    host=host,
                    share=after / usual,
                    before=usual,
                    after=after,
                    free=before > 0.8 * usual,
                    conds=[c["what"] for c in r.during(host, (), t, t + task.BREACH)],
                )


@promise("a breach is throttled within 5 s", 20)
def throttling(r: Record, bad: Report, pacing: str = "steady") -> Evidence:
    found = [b for b in breaches(r) if pacing in b["job"]]
    worst: dict[str, float] = defaultdict(float)
    for b in found:
        kind = b["job"].split("-")[1]
        worst[kind] = max(worst[kind], b["share"])
        if b["share"] > 0.52:  # 0.02 for sampling
            bad(
                f"{b['job']} kept {b['share']:.0%} of its earlier use ({b['after']:.3g} of {b['before']:.3g} a second) from 5 to 11 s after the second bad window {r.at(b['t'] + 7)}, host {b['conds']}"
            )
    return (
        len(found),
        f"{len({(b['t'], b['host']) for b in found})} breaches, {len(found)} hog measurements ({sum(b['free'] for b in found)} at full speed before); worst shares "
        + ", ".join(f"{j} {s:.0%}" for j, s in sorted(worst.items())),
    )


@promise("rate-limited disk and network jobs are throttled too", 15)
def throttling_paced(r: Record, bad: Report) -> Evidence:
    return throttling(r, bad, "catchup")


@promise("the floor ends with the breach", 10)
def floor_ends(r: Record, bad: Report) -> Evidence:
    free = defaultdict(list)

    def searching(host: str, t: float) -> bool:
        """Whether the host lifted the floor after the last breach, and then began a search that suspects all jobs together."""
        said = [e["reason"] or "" for e in r.events if e["host"] == host and t - task.PERIOD + task.BREACH < e["time"] < t]
        after = list(itertools.dropwhile(lambda reason: "the floor is lifted" not in reason, said))
        return any("all best-effort work together" in reason for reason in after)

    for b in breaches(r):
        if b["t"] > r.run["t"] + 35 and not r.during(b["host"], (), b["t"] - 10, b["t"]):
            free[b["host"], b["t"]].append(b["free"])
    for (host, t), jobs in free.items():
        if len(jobs) >= 4 and not any(jobs) and not searching(host, t):
            caps = Counter(why for s in r.samples if t - 5 < s["t"] < t for pid, why in s["caps"].items() if r.procs[int(pid)]["host"] == host)
            bad(f"every job on {host} was still slow 9 to 14 s after a breach had ended, under the limits {dict(caps)} {r.at(t)}")
    return len(free), f"{len(free)} calm spells"


def flapped(r: Record, e: Json) -> bool:
    """Whether a `host_sick` event is of flapping, and the run had cut its host off twice in 45 s, or three times in 3 minutes."""
    t = e["time"]
    cuts = r.during(e["host"], ("unheard", "deaf"), 0, t) + r.during(r.run["relays"][0], ("slow",), 0, t)
    own = [c for c in cuts if c["o1"] - c["o0"] >= 3 and not all(r.during(relay, ("down",), c["t0"], c["t0"]) for relay in r.run["relays"])]
    late = 14  # 4 s to be heard again, and 10 s for a leader to judge
    return "cut off" in e["reason"] and any(sum(t - seconds - late < c["o1"] for c in own) >= times for times, seconds in ((2, 45), (3, 180)))


def may_be_stopped(r: Record, e: Json) -> bool:
    """Whether a `stopping` event is of a stand-in whose original is back and runs, or of a replica on a host that is rightly sick, whose successor runs."""
    placed = [x for x in r.by_job[e["job"]] if x["kind"] == "reserved" and x["index"] < e["index"]]
    own = next(x for x in placed if x["task"] == e["task"])
    running = {p["task"] for p in r.procs.values() if p["t"] < e["time"] and min(e["time"], r.end - 1) < p["last"]}
    stopped = {x["task"] for x in r.by_job[e["job"]] if x["kind"] in ("stopping", "released") and x["index"] <= e["index"]}
    others = [x for x in placed if x["host"] != e["host"] and x["task"] in running - stopped]
    silences = [c for x in others if x["index"] < own["index"] for c in r.during(x["host"], SILENT, own["time"] - 4, own["time"])]
    if any(c["o0"] + 1 < own["time"] and c["t1"] < e["time"] for c in silences):
        return True
    verdicts = [v for v in r.by_job[None] if v["kind"] in ("host_sick", "host_probation", "host_well") and v["host"] == e["host"]]
    for successor in (x for x in others if x["index"] > own["index"]):
        if any(v["kind"] == "host_sick" and flapped(r, v) for v in [v for v in verdicts if v["index"] <= successor["index"]][-1:]):
            return True
    return False


@promise("only a host that flaps is found sick, and it then takes no new job", 50)
def sick_hosts(r: Record, bad: Report) -> Evidence:
    """No fault makes a host slow or lossy, so flapping is the only right cause."""
    sick: set[str] = set()
    n = found = 0
    for e in r.events:
        if e["kind"] == "host_sick":
            found += 1
            sick.add(e["host"])
            if not flapped(r, e):
                bad(f"{e['host']} was blamed: {e['reason']} {r.at(e['time'])}")
        elif e["kind"] in ("host_probation", "host_well"):
            sick.discard(e["host"])
        elif e["kind"] == "reserved" and e["job"].startswith(("c-", "p-")) and e["index"] == r.spec[e["job"]]["answer"].get("index"):
            n += 1
            if e["host"] in sick:
                bad(f"the new job {e['job']} went to {e['host']}, which was sick {r.at(e['time'])}")
    return n, f"{found} hosts found sick; {n} new replicas placed, {sum('sick' in w['answer'].get('reasons', []) for w in r.writes)} jobs refused for it"


@promise("guaranteed work never gives way", 50)
def guaranteed(r: Record, bad: Report) -> Evidence:
    committed = {job for job, w in r.spec.items() if w["committed"]}
    for s in r.samples:
        for pid, why in s["held"].items():
            p = r.procs[int(pid)]
            if not r.during(p["host"], ("reboot",), s["t"], s["t1"]):
                bad(f"{p['job']} task {p['task']} is held back: {why} {r.at(s['t'])}")
    stopped: dict[str, float] = {}
    for w in r.writes:
        if w["kind"] == "stop" and not w["job"].startswith(("x-store", "x-vol")):
            stopped.setdefault(w["job"], w["t0"])
    crashing = {p["task"] for w in r.writes if w.get("value", "").startswith("bad") for p in w["answer"].get("placements", [])}
    crashing |= {e["task"] for d in r.h["deploy"] if d["what"] == "bad" for e in r.by_job["web"] if e["kind"] == "reserved" and d["t0"] < e["time"] < d["t1"]}
    crashing |= {
        e["task"]
        for c in r.h["store_change"]
        if c["what"] == "bad"
        for e in r.by_job["x-store"]
        if e["kind"] == "reserved" and c["t"] - 45 < e["time"] < c["t"] + 40
    }
    watched = [p for p in r.procs.values() if p["job"] in committed and p["task"] not in crashing and not p["job"].startswith("x-crash")]
    for p in watched:
        if (
            p["last"] > r.end - 1
            or stopped.get(p["job"], math.inf) < p["last"] + 1
            or r.during(p["host"], ("reboot", "tasks_emptied"), p["last"] - 1, p["last"] + 1)
        ):
            continue
        if p["job"].startswith(("x-store", "x-vol")) and any(
            e["kind"] == "job_stopped" and min(e["time"] for e in r.by_task[p["task"]]) <= e["time"] < p["last"] + 1 for e in r.by_job[p["job"]]
        ):
            continue
        if not any(e["kind"] == "stopping" and e["time"] < p["last"] + 1 for e in r.by_task[p["task"]]):
            bad(f"{p['job']} task {p['task']} on {p['host']} ended with no cause {r.at(p['last'])}")
    lost = [e for e in r.events if e["kind"] == "host_lost"]
    for e in lost:
        if sum(min(c["o1"], e["time"]) - max(c["o0"], e["time"] - 20) for c in r.during(e["host"], SILENT, e["time"] - 20, e["time"])) < 12:
            bad(f"{e['host']} was given up without 12 s of silence {r.at(e['time'])}")
    for e in r.events:
        if e["job"] in committed and (
            e["kind"] == "evicted" or e["kind"] == "stopping" and e["job"].startswith(("victim", "counter")) and not may_be_stopped(r, e)
        ):
            bad(f"{e['job']} task {e['task']} {e['kind']}: {e['reason']} {r.at(e['time'])}")
    for listing in r.h["jobs"]:
        for job, (state, ready, wanted) in listing["jobs"].items():
            if job in committed and (ready < wanted or state == "stopping"):
                bad(f"at the end {job} is {state}, with {ready} of {wanted} ready")
    return len(
        watched
    ), f"{len(watched)} committed processes watched; {sum(e['kind'] == 'evicted' for e in r.events)} best-effort evictions; {len(lost)} hosts given up"


@promise("a promise's state follows the facts", 100)
def states(r: Record, bad: Report) -> Evidence:
    n = 0
    for x in r.h["state"]:
        if x["t1"] > r.end:
            continue
        n += 1
        where = f"{x['job']} is {x['state']} on {x['via']} {r.at(x['t0'])} ({x['reason']})"
        if x["state"] == "holding":
            for c in r.during(x["hosts"], SILENT, x["t0"], x["t0"]):
                if c["t0"] + 3.2 < x["t0"] and x["t1"] < c["t1"]:
                    bad(f"{where}, though {c['node']} has been silent for {x['t0'] - c['t0']:.1f} s")
            if x["job"].startswith("victim"):
                turn, into = divmod(x["t0"] - r.notes[x["job"]][0]["epoch"], task.PERIOD)
                if turn >= 0 and turn % 2 == 0 and 5 < into < task.BREACH and not r.during(x["hosts"], ("reboot",), x["t0"] - 15, x["t0"]):
                    bad(f"{where}, {into:.1f} s into a breach by every request")
        elif (
            x["state"] == "broken"
            and x["job"] == "counter"
            and x["t0"] > r.run["t"] + 8
            and not r.during([h for h in r.run["hosts"] if h[0] == "g"], ("reboot", "unheard"), x["t0"] - 30, x["t1"])
        ):
            bad(f"{where}, though its requests are on time")
    return n, f"{n} states read: {dict(Counter(x['state'] for x in r.h['state']))}"


@promise("replicas go only where they may, and a silent host is given up", 100)
def placement(r: Record, bad: Report) -> Evidence:
    roles = {"web": "w", "anchor": "w", "counter": "g", "victim": "g", "c": "w", "p": "w", "x": "d"}
    found = [e for e in r.events if e["kind"] == "reserved" and e["job"].split("-")[0] in roles]
    for e in found:
        if e["host"][0] != roles[e["job"].split("-")[0]]:
            bad(f"{e['job']} went to {e['host']} against its `require`")
    calm = 0
    for c in r.during(r.run["hosts"], ("unheard",), 0, r.end):  # the wait starts again under a new leader
        if c["t1"] - c["t0"] > 20 and not r.during(r.run["servers"] + r.run["relays"], (), c["t0"] - 3, c["t0"] + 20):
            calm += 1
            if not any(e["kind"] == "host_lost" and e["host"] == c["node"] and c["t0"] < e["time"] < c["t0"] + 20 for e in r.by_job[None]):
                bad(f"{c['node']} was not given up in 20 s {r.at(c['t0'])}")
    return len(found), f"{len(found)} placements; {calm} long silences under one leader"


@promise("a host with a full disk is given nothing after 4 s", 1)
def blocked(r: Record, bad: Report) -> Evidence:
    full = r.during(r.run["hosts"], ("disk_full",), 0, r.end)
    for c in full:
        for w in r.writes:
            if (
                ok(w["status"])
                and c["t0"] + 4 < w["t0"] < w["t1"] < c["t1"]
                and any(e["kind"] == "reserved" and e["host"] == c["node"] and e["index"] == w["answer"].get("index") for e in r.by_job[w.get("job")])
            ):
                bad(f"{w['job']} went to {c['node']}, whose disk had been full for {w['t0'] - c['t0']:.1f} s {r.at(w['t0'])}")
    return len(full), f"{len(full)} full disks"
