"""Checks of rollouts, drains and endpoints."""

import math
from collections import Counter, defaultdict

from record import AGENT, SILENT, Json, Record, Report, ok

from checks.registry import Evidence, promise

RELAY_RETURN = 11  # 4 s for the last host to connect again, and the 7 s after which a silence is a host's own


@promise("deploys, rollbacks and drains lose nothing", 4)
def deploys(r: Record, bad: Report) -> Evidence:
    excused: Counter[str] = Counter()
    for q in r.h["request"]:
        if q["got"] == "200" or q["t0"] > r.end:
            continue
        if q["t0"] - q["listed"] > 5.5:
            excused["no list of endpoints for the drain delay"] += 1
        elif r.during(q["host"], ("reboot",), q["t0"] - 15, q["t1"]):
            excused["its host rebooted"] += 1
        else:
            bad(f"a request to task {q['task']} on {q['host']} got {q['got']}, {q['t0'] - q['listed']:.1f} s after it was listed {r.at(q['t0'])}")
    for d in r.h["deploy"]:
        failed = d["rollout"]["state"] == "failed" or d["now_version"] != d["version"]
        if d["rollout"]["state"] == "in_progress" or d["ready"] < 3:
            bad(f"{d['what']} did not settle in 100 s: {d}")
        elif d["what"] in ("bad", "slow"):
            if not failed or d["got"] != d["want"]:
                bad(f"a {d['what']} version was not rolled back {r.at(d['t0'])}: {d}")
        elif failed and r.during(r.workers, ("disk_full", "reboot"), d["t0"], d["t1"]):
            excused["a sound version failed on a faulty host"] += 1
        elif failed or d["got"] != d["want"]:
            bad(f"{d['what']} ended wrongly {r.at(d['t0'])}: {d}")
    for d in r.h["drain"]:
        if not d["done"]:
            bad(f"{d['host']} was not drained in 100 s: {d['blockers']} {r.at(d['t0'])}")
            continue
        for p in r.procs.values():
            if p["host"] == d["host"] and p["t"] < d["t1"] < p["last"]:
                bad(f"{p['job']} task {p['task']} still ran on drained {d['host']} {r.at(d['t1'])}")
    marks = sorted((w["answer"]["index"], w["kind"], w["host"]) for w in r.writes if w["kind"] in ("drain", "undrain") and ok(w["status"]))
    for (start, kind, host), (stop, *_) in zip(marks, marks[1:]):
        for e in r.events if kind == "drain" else []:
            if e["kind"] == "reserved" and e["host"] == host and start < e["index"] < stop:
                bad(f"{e['job']} was placed on draining {host}")
    done = Counter(d["what"] for d in r.h["deploy"]) + Counter(drain=len(r.h["drain"]))
    return sum(done.values()), f"{dict(done)}; {len(r.h['request'])} requests; excused: {dict(excused)}"


def spells(r: Record, host: str) -> list[list[float]]:
    """The times in which a host may have been silent. Two that are under a second apart are one."""
    out: list[list[float]] = []
    for c in sorted(r.during(host, SILENT, 0, r.end + 99), key=lambda c: c["o0"]):
        if c["what"] == "unheard" and all(r.during(relay, ("down",), c["t0"], c["t0"]) for relay in r.run["relays"]):
            continue  # no silence of its own
        if out and c["o0"] < out[-1][1] + 1:
            out[-1][1] = max(out[-1][1], c["o1"])
        else:
            out.append([c["o0"], c["o1"]])
    return out


def others_returning(r: Record, host: str, t0: float, t1: float) -> bool:
    """Whether another host was unmeasured in that time. After a shared silence, a host's is its own only 7 s after the last other's return."""
    return any(age is None or age > 2000 for y in r.h["hosts"] if t0 < y["t0"] < t1 for other, (_, _, age, _) in y["hosts"].items() if other != host)


@promise("every missing endpoint is on a host that has been silent for over a second", 100)
def endpoints(r: Record, bad: Report) -> Evidence:
    """Three replicas of `web` must be listed, or else each missing one is named: one that was listed before and not stopped, on a host that is silent or has rebooted."""
    placed = {e["task"]: e for e in r.by_job["web"] if e["kind"] == "reserved"}
    stopped = {e["task"]: e["time"] for e in reversed(r.by_job["web"]) if e["kind"] in ("stopping", "released")}
    silent, n = ({h: spells(r, h) for h in r.workers}, 0)
    excused: Counter[str] = Counter()
    first: dict[int, float] = {}
    for x in r.h["endpoints"]:
        for task in x["tasks"]:
            first[int(task)] = min(x["t1"], first.get(int(task), math.inf))

    def gone(host: str, x: Json) -> str:
        if r.during(host, ("reboot",), x["t0"] - 25, x["t1"]):
            return "its host rebooted"
        if any(e["kind"] == "host_lost" and e["host"] == host and -1 < x["t0"] - e["time"] < 25 for e in r.by_job[None]):
            return "its host was given up"
        return ""

    def serving(x: Json) -> bool:
        """Whether a replica's process lives that has been listed, however lately its host booted."""
        return any(
            p["t"] < y["t0"] and y["t1"] < x["t0"] and str(p["task"]) in y["tasks"]
            for p in r.procs.values()
            if p["job"] == "web" and x["t1"] < min(p["last"], stopped.get(p["task"], r.end))
            for y in r.h["endpoints"]
        )

    def uncommitted(returned: float, x: Json) -> bool:
        return not any(ok(w["status"]) and returned + 1 < w["t0"] and w["t1"] < x["t0"] - 0.5 for w in r.writes)

    def relay_outages(host: str, t0: float, t1: float) -> list[Json]:
        return [c for c in r.during(host, ("unheard",), t0, t1) if all(r.during(relay, ("down",), c["t0"], c["t0"]) for relay in r.run["relays"])]

    def overdue(host: str, x: Json) -> bool:
        return any(abs(y["t0"] - x["t0"]) < 2 and (y["hosts"][host][2] or 0) > 3000 for y in r.h["hosts"])

    def cause(host: str, x: Json) -> str:
        for t0, t1 in silent[host]:  # heard again within 2 s; after a cut, TCP and the agent's reconnection may take 4 s
            heard = t1 + (4 if r.during(host, ("unheard",), t0, t1) else 2)
            if t1 - t0 > 1 and t0 + 1 < x["t1"]:
                if x["t0"] < heard:
                    return "its host was silent"
                if uncommitted(t1, x):
                    return "no server could commit its returning host's report"
        proof = max((y for y in r.h["web_proven"] if y["t"] < x["t1"]), key=lambda y: y["t"], default=None)
        if proof and len(x["tasks"]) * proof["each"] >= proof["promised"]:
            if any(c["t1"] < x["t0"] and uncommitted(c["t1"], x) for c in relay_outages(host, x["t0"] - RELAY_RETURN, x["t0"])):
                return "the others were proven to carry the promise, and no server could commit its host's report after the relays' return"
            if r.during(r.run["relays"], ("deaf",), x["t0"] - 2, x["t0"] - 2) and overdue(host, x):
                return "the others were proven to carry the promise, and split relays kept its host's reports from a server"
        if r.during(r.run["relays"], ("slow",), x["t0"] - 4, x["t0"] - 2) and overdue(host, x):
            return "its host's reports were held up in slow relays"
        reads = [y["hosts"] for y in r.h["hosts"] if x["t0"] - 2 < y["t0"] < x["t1"] + 1]  # a server that has had no measurement shows no age
        if (
            all(y[host][2] is None for y in reads)
            and any(2 * sum(age is None for _, _, age, _ in y.values()) < len(y) for y in reads)
            and r.during(r.run["relays"], ("slow",), x["t0"] - 2, x["t0"] - 2)
            and not r.during(x["via"], ("down",), x["t0"] - 2, x["t1"])
            and not others_returning(r, host, x["t1"] - 6.5, x["t0"])
        ):
            return "slow relays had brought a new server most hosts' measurements, but none of its host"
        return gone(host, x)

    for x in r.h["endpoints"]:
        if not r.h["web"][0]["t0"] < x["t0"] < r.end:
            continue
        n += 1
        if len(x["tasks"]) >= 3:
            continue

        def stood(task: int, host: str) -> object:
            return stopped.get(task, r.end) > min([x["t0"] - 0.5] + [c["o0"] for c in r.during(host, ("reboot",), x["t0"] - 25, x["t1"])])

        missing = [e["host"] for task, e in placed.items() if str(task) not in x["tasks"] and first.get(task, r.end) < x["t1"] and stood(task, e["host"])]
        away = [why for host in missing if (why := cause(host, x))]
        if not x["tasks"] and (serving(x) or not all(gone(host, x) for host in missing)):
            bad(f"no endpoint at all on {x.get('via')}, with replicas on {missing} {r.at(x['t0'])}")
        elif len(x["tasks"]) + len(away) >= 3:
            excused[away[0]] += 1
        else:
            bad(f"only {len(x['tasks'])} of 3 endpoints on {x.get('via')}, {x['tasks']}, and {len(away)} on silent hosts {r.at(x['t0'])}")
    return n, f"{n} lists; short because {dict(excused)}"


@promise("a silent host loses its endpoints within 3 s", 10)
def withdrawal(r: Record, bad: Report) -> Evidence:
    n = 0
    for x in r.h["endpoints"] + r.h["store_endpoints"]:
        peers = [h for h in r.run["hosts"] if h[0] == ("w" if x["type"] == "endpoints" else "d")]
        for c in r.during(peers, SILENT, x["t0"], x["t0"]):
            if not (c["t0"] + 3 < x["t0"] and x["t1"] < c["t1"] and "via" in x):
                continue
            others = [h for h in r.run["hosts"] if h != c["node"] and r.during(h, SILENT, c["t0"] - 3, x["t1"])]
            if (
                len(others) > 1
                or set(others) & set(peers)
                or r.during([*r.run["relays"], x["via"]], ("down", "paused", "slow", "disk_stall", "deaf"), c["t0"] - 8, x["t1"])
            ):
                continue
            here = [t for t, h in x["tasks"].items() if h == c["node"]]
            n += 1
            if here and len(x["tasks"]) - len(here) >= 2:
                bad(f"{x['via']} lists {x['tasks']} {x['t0'] - c['t0']:.1f} s after {c['node']} fell silent ({c['what']}) {r.at(x['t0'])}")
    return n, f"{n} lists read over 3 s into a host's own silence"


def straggles(r: Record, host: str, x: Json) -> bool:
    """Whether a host that booted behind slow relays is still unheard, within 7 s of a silence that half of the fleet shared."""

    def shared(y: Json) -> bool:  # a server that has just started shows no ages, which proves no silence
        return 2 * sum((age or 0) > 3000 for _, _, age, _ in y["hosts"].values()) >= len(y["hosts"])

    ages = [y["hosts"][host][2] for y in r.h["hosts"] if x["t0"] - 1 < y["t1"] < x["t1"]]
    if not ages or any(age is not None and age <= 3000 for age in ages) or not others_returning(r, host, x["t0"] - 7.5, x["t1"]):
        return False
    return any(
        r.during(host, ("reboot",), c["o0"], c["o1"]) and any(c["o0"] < y["t0"] < c["o1"] and shared(y) for y in r.h["hosts"])
        for c in r.during(r.run["relays"], ("slow",), x["t0"] - 7, x["t1"])
    )


@promise("an endpoint has a process", 100)
def live_endpoints(r: Record, bad: Report) -> Evidence:
    lives, n = defaultdict(list), 0
    for p in r.procs.values():
        lives[p["task"]].append(p)
    for x in r.h["endpoints"] + r.h["store_endpoints"]:
        for task, host in x["tasks"].items() if x["t1"] < r.end - 1 else []:
            n += 1
            if any(p["t"] - 1 < x["t1"] and x["t0"] < p["last"] + 3.2 for p in lives[int(task)]) or not lives[int(task)]:
                continue  # 3 s to learn of a death
            if not r.during(host, (*SILENT, *AGENT), x["t0"] - 4, x["t1"]) and not straggles(r, host, x):
                bad(f"{x['via']} lists task {task} on {host}, which has no process {r.at(x['t0'])}")
    return n, f"{n} endpoints compared with the kernel's processes, on hosts that are heard"


@promise("a stop-first rollout takes one replica down at a time", 3)
def turns(r: Record, bad: Report) -> Evidence:
    index = {x["task"]: x["index"] for x in r.notes["x-store"]}
    stops = [e for e in r.by_job["x-store"] if e["kind"] == "stopping" and e["reason"] == "it runs another version" and e["task"] in index]
    counts = [
        (w["answer"]["index"], w.get("replicas", 0))  # an older record lacks the count of a scale
        for w in r.writes
        if w.get("job") == "x-store" and (w["method"] == "PUT" or w["path"].endswith("/scale")) and ok(w["status"]) and w["answer"].get("changed", True)
    ]

    def returned(t: float, last: Json) -> int:
        """The replicas that are back in the next list, after a silence of their host that they ran through and that was over by then."""
        after = min((x for x in r.h["store_endpoints"] if t < x["t1"] < t + 1), key=lambda x: x["t1"], default=last)
        return sum(
            any(
                c["t1"] < t and p["t"] < c["o0"] and t < p["last"]
                for c in r.during(host, SILENT, t - 15, t)
                for p in r.procs.values()
                if p["task"] == int(task)
            )
            for task, host in after["tasks"].items()
            if task not in last["tasks"]
        )

    for e in stops:  # the lists of the last second before a listed replica was stopped
        before = [x for x in r.h["store_endpoints"] if e["time"] - 1.2 < x["t0"] and x["t1"] < e["time"]]
        sizes = [x["replicas"] for x in r.h["store_size"] if x["t1"] < e["time"]][-1:] + [x["replicas"] for x in r.h["store_size"] if x["t0"] > e["time"]][:1]
        wanted = max(min(sizes), max(x for x in counts if x[0] <= e["index"])[1])  # a later scale excuses nothing
        if len(before) > 1 and all(str(e["task"]) in x["tasks"] and len(x["tasks"]) + returned(e["time"], before[-1]) < wanted for x in before):
            bad(f"task {e['task']} was stopped for a rollout while only {before[-1]['tasks']} of {wanted} were listed {r.at(e['time'])}")
    return len(stops), f"{len(stops)} replicas stopped for a successor"


@promise("a tag means one list, and a watch waits for a change", 50)
def watches(r: Record, bad: Report) -> Evidence:
    lists: dict[str, Json] = {}
    for x in r.h["endpoints"] + r.h["watch"]:
        if "tag" in x and lists.setdefault(x["tag"], x["tasks"]) != x["tasks"]:
            bad(f"tag {x['tag']} stands for two lists {r.at(x['t0'])}")
    for x in r.h["watch"]:
        if x["tag"] == x["asked"] and x["t1"] - x["t0"] < 1.9 and not r.during(x["via"], (), x["t0"], x["t1"]):
            bad(f"a watch ended after {x['t1'] - x['t0']:.2f} s with no change {r.at(x['t0'])}")
    return len(r.h["watch"]), f"{len(r.h['watch'])} watches, {len(lists)} tags"


@promise("an old replica goes only after a new one has been up for 2 s", 5)
def successors(r: Record, bad: Report) -> Evidence:
    n = 0
    born: dict[int, float] = {}
    for p in r.procs.values():
        if p["job"] == "web":
            born.setdefault(p["task"], p["t"])
    for e in r.by_job["web"]:
        if e["kind"] != "stopping" or e["task"] not in born or r.during(e["host"], ("reboot",), e["time"] - 25, e["time"]):
            continue
        before = [x for x in r.h["endpoints"] if e["time"] - 1 < x["t0"] and x["t1"] < e["time"]]
        if not before or any(str(e["task"]) not in x["tasks"] for x in before):
            continue
        n += 1
        if sum(int(t) != e["task"] and born.get(int(t), 0) < e["time"] - 1.7 for t in before[-1]["tasks"]) < 3 and not r.during(
            r.run["hosts"] + r.run["relays"] + r.run["servers"], (*SILENT, "deaf"), e["time"] - 25, e["time"]
        ):
            bad(f"task {e['task']} was stopped beside only {before[-1]['tasks']} {r.at(e['time'])}")
        if not any(t != e["task"] and born[t] < e["time"] - 1.7 and str(t) in before[-1]["tasks"] for t in born):
            bad(f"task {e['task']} was stopped with no other replica 2 s old {r.at(e['time'])}")
    return n, f"{n} serving replicas stopped"


@promise("after a time with no leader, no ready replica is stopped for as long", 1)
def backoff(r: Record, bad: Report) -> Evidence:
    """An outage is a gap between acknowledged writes in which a majority was down or cut off."""
    servers = r.run["servers"]
    outages = [(t0, t1) for t0, t1 in r.outages(3) if len({c["node"] for c in r.during(servers, ("down", "cut_off"), t0, t1)}) > len(servers) // 2]
    stops = [e for e in r.by_job["web"] + r.by_job["x-store"] if e["kind"] == "stopping"]
    lists = r.h["endpoints"] + r.h["store_endpoints"]
    for t0, t1 in outages:
        for e in stops:
            if t1 < e["time"] < t1 + min(t1 - t0, 20) - 1.5 and ("version" in e["reason"] or "drained" in e["reason"]):
                if any(str(e["task"]) in x["tasks"] for x in lists if e["time"] - 0.7 < x["t0"] and x["t1"] < e["time"]):
                    bad(f"{e['job']} task {e['task']} was stopped {e['time'] - t1:.1f} s after an outage of {t1 - t0:.1f} s {r.at(e['time'])}")
    return len(outages), f"{len(outages)} outages of over 3 s"
