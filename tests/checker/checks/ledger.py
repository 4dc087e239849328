"""Checks of writes, reads, budgets and the API's rules."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

from record import SILENT, UNKNOWN, Json, Record, Report, ok

from checks.registry import Evidence, promise


@promise("acknowledged writes are kept", 500)
def durability(r: Record, bad: Report) -> Evidence:
    acked = [w for w in r.writes if ok(w["status"]) and "job" in w and w["answer"].get("changed", True)]
    index = defaultdict(list)
    for e in r.events:
        index[e["index"], e["job"]].append(e)
    shared = Counter((w["answer"]["index"], w["job"], w["method"]) for w in acked)  # one entry may hold several writes
    for w in acked:
        if w["path"].endswith("/run"):
            continue  # `runs` counts these
        found, kind = index[w["answer"]["index"], w["job"]], "job_stopped" if w["method"] == "DELETE" else "submitted"
        if sum(e["kind"] == kind for e in found) != shared[w["answer"]["index"], w["job"], w["method"]]:
            bad(f"{w['method']} {w['job']}, acknowledged as entry {w['answer']['index']} {r.at(w['t1'])}, is not in the events once")
        placed = {(e["task"], e["host"]) for e in found if e["kind"] == "reserved"}
        kept = {
            (e["task"], e["host"]) for e in r.by_job[w["job"]] if e["kind"] == "reserved" and r.stays(e["task"], w["answer"]["index"])
        }  # an answer also lists replicas that stay
        if placed != {(p["task"], p["host"]) for p in w["answer"].get("placements", [])} - kept:
            bad(f"the placements of {w['job']} differ from its events")
    for w in r.writes:
        if w["kind"] in ("once", "batch", "contend", "probe", "quota") and sum(e["kind"] == "submitted" for e in r.by_job[w["job"]]) > 1:
            bad(f"{w['job']} was applied twice")
    final = r.lists[r.run["servers"][-1]]
    if sorted(final) != list(range(1, len(final) + 1)):
        bad("the events have a gap")
    for source, events in r.lists.items():
        for n, e in events.items():
            if final.get(n) != e:
                bad(f"event {n} from {source} differs from the last list: {e}, {final.get(n)}")
    for x in r.h["replay"]:
        if x["first"] != x["second"]:
            bad(f"a repeated key got another outcome: {x}")
    wanted = {w["job"] for w in acked if w["kind"] in ("base", "register", "contend", "probe")} - {w["job"] for w in acked if w["kind"] == "stop"}
    for listing in r.h["jobs"]:
        if wanted != (got := {j for j, v in listing["jobs"].items() if v[0] != "stopping"}):
            bad(f"{listing['via']} lists the wrong jobs: {wanted ^ got}")
    return (
        len(acked),
        f"{len(acked)} acknowledged, {sum(w['tries'] > 1 for w in acked)} after an unknown outcome; {len(r.h['replay'])} keys repeated; {len(final)} events alike on every server",
    )


@promise("refused writes never appear", 100)
def refused(r: Record, bad: Report) -> Evidence:
    refusals = [w for w in r.writes if w["kind"] in ("once", "batch", "contend", "probe", "quota") and not ok(w["status"]) and w["status"] not in UNKNOWN]
    ran = {p["job"] for p in r.procs.values()}
    for w in refusals:
        if any(e["kind"] != "refused" for e in r.by_job[w["job"]]) or r.notes[w["job"]] or w["job"] in ran:
            bad(f"{w['job']} got {w['status']} {r.at(w['t1'])}, but was applied")
    return len(refusals), f"by status: {dict(Counter(w['status'] for w in refusals))}"


@promise("a minority answers 503 within 5 s", 20)
def minority(r: Record, bad: Report) -> Evidence:
    n = slowest = 0
    for a in r.h["attempt"]:
        if a["t0"] > r.end:
            continue
        took = a["t1"] - a["t0"]
        if r.during(a["via"], ("paused", "down"), a["t0"], a["t1"]):
            continue
        if a["status"] == 503 and not r.during(a["via"], ("slow",), a["t0"], a["t1"]):
            slowest = max(slowest, took)
            if took > 5:
                bad(f"a 503 from {a['via']} took {took:.2f} s {r.at(a['t0'])}")
        if any(c["t0"] < a["t0"] and min(a["t1"], a["t0"] + 5) < c["t1"] for c in r.during(a["via"], ("cut_off",), a["t0"], a["t0"])):
            n += 1
            if a["status"] != 503 and not (a["kind"] == "rule" and (a["status"] == 400 or (a["method"], a["status"]) == ("POST", 403))):
                bad(f"{a['via']} was cut off, but {a['method']} ({a['kind']}) got {a['status']} in {took:.2f} s {r.at(a['t0'])}")
        if a["status"] == 500 or a["status"] in (400, 422) and a["kind"] != "rule":
            bad(f"{a['method']} ({a['kind']}) got {a['status']} {r.at(a['t0'])}: {a.get('error')}")
    return n, f"{n} requests to servers that were cut off; slowest 503 anywhere {slowest:.2f} s"


@promise("linearizable", 500)
def linearizable(r: Record, bad: Report) -> Evidence:
    """Versions give each job's order, so it remains to check that this order agrees with real time and with every answer."""
    n = 0
    for job in sorted({x["job"] for x in r.h["read"]}):
        writes, reads = [w for w in r.writes if w.get("job") == job], [x for x in r.h["read"] if x["job"] == job]
        value, by_value, ops = {0: 0}, {w["value"]: w for w in writes}, []
        for w in writes:
            if ok(w["status"]):
                v = w["answer"]["version"]
                ops.append((w["t0"], w["t1"], v, 1))
                if value.setdefault(v, w["value"]) != w["value"]:
                    bad(f"two writes of {job} got version {v}")
                if w["match"] is not None and v != w["match"] + 1:
                    bad(f"{job}: If-Match {w['match']} made version {v}")
        for x in reads:
            ops.append((x["t0"], x["t1"], x["version"], 0))
            w = by_value.get(x["value"], {})
            if value.setdefault(x["version"], x["value"]) != x["value"]:
                bad(f"{job}: version {x['version']} has two values")
            if x["version"] and (not w or w["t0"] > x["t1"] or not (ok(w["status"]) or w["status"] in UNKNOWN)):
                bad(f"{job}: read {x['value']}, which was refused or not yet sent")
        if len(set(value.values())) != len(value):
            bad(f"{job}: a write was applied twice")
        if max(value) + 1 - len(value) > sum(w["status"] in UNKNOWN for w in writes):
            bad(f"{job}: versions that no accepted write explains")
        ends = sorted((t1, v) for _, t1, v, _ in ops)
        highs = [0]
        for _, v in ends:
            highs.append(max(highs[-1], v))

        def floor(t: float) -> int:
            return highs[bisect.bisect_left(ends, (t,))]

        for t0, _, v, writing in ops:
            if v < floor(t0) + writing:
                bad(f"{job}: {'wrote' if writing else 'read'} version {v} {r.at(t0)}, after version {floor(t0)} was seen")
        for w in writes:  # a 412 is wrong if the version surely matched throughout
            if w["status"] == 412 and floor(w["t0"]) == w["match"] and (after := by_value.get(value.get(w["match"] + 1))) and after["t0"] > w["t1"]:
                bad(f"{job}: a false 412 {r.at(w['t0'])}")
        n += len(writes) + len(reads)
    positions = [
        (w["t0"], w["t1"], w["answer"]["index"]) for w in r.writes if ok(w["status"]) and "index" in w["answer"] and w["answer"].get("changed", True)
    ] + [(x["t0"], x["t1"], x["index"]) for x in r.h["hosts"]]
    ends, highs = sorted((t1, i) for _, t1, i in positions), [0]
    for _, i in ends:
        highs.append(max(highs[-1], i))
    for t0, _, i in positions:
        if i < highs[bisect.bisect_left(ends, (t0,))]:
            bad(f"log position {i} {r.at(t0)} is behind one already seen")
    return n, f"{n} reads, writes and If-Match writes of three jobs; {len(positions)} log positions in real-time order"


@promise("no host is double-booked", 50)
def budgets(r: Record, bad: Report) -> Evidence:
    reads, peak = (sorted(r.h["hosts"], key=lambda x: x["index"]), [0, 0])
    budget: dict[str, Any] = {}
    held: dict[str, dict[int, Any]] = defaultdict(dict)

    def total(host: str) -> list[int]:
        return [sum(v[i] for v in held[host].values()) for i in (0, 1)]

    def compare(before: int) -> None:
        while reads and reads[0]["index"] < before:
            for host, (committed, *_) in reads.pop(0)["hosts"].items():
                if [round(committed["cpu"] * 1000), committed["memory"]] != total(host):
                    bad(f"{host}: /v1/hosts says {committed}, the events {total(host)}")

    for e, following in zip(r.events, r.events[1:] + [None]):
        compare(e["index"])
        size = e["cpu"] is not None and (round(e["cpu"] * 1000), e["memory"])
        if e["kind"] == "budget":
            budget[e["host"]] = size
        elif e["kind"] in ("reserved", "resized"):
            held[e["host"]][e["task"]] = size
        elif e["kind"] == "released":
            held[e["host"]].pop(e["task"], None)
        if not following or following["index"] != e["index"]:
            for host in budget:
                peak = [max(p, t / b) for p, t, b in zip(peak, total(host), budget[host])]
                if any(t > b for t, b in zip(total(host), budget[host])):
                    bad(f"{host} holds {total(host)} of {budget[host]} at entry {e['index']}")
    grants = [w for w in r.writes if w["kind"] in ("contend", "probe") and ok(w["status"])]
    stops: dict[str, float] = {}
    steps: dict[str, list[tuple[float, int, Json]]] = defaultdict(list)
    for w in r.writes:
        if w["kind"] == "stop":
            stops.setdefault(w["job"], w["t0"])
    for w in grants:  # from the clients' side alone: what was surely held at once
        if len(w["answer"]["placements"]) != w["replicas"]:
            bad(f"{w['job']} got {len(w['answer']['placements'])} of {w['replicas']} replicas")
        for p in w["answer"]["placements"]:
            steps[p["host"]] += [(w["t1"], 1, w), (stops.get(w["job"], r.end), -1, w)]
    for host, changes in steps.items():
        cpu = memory = 0
        for t, sign, w in sorted(changes, key=lambda x: x[:2]):
            cpu += sign * round(w["cpu"] * 1000)
            memory += sign * w["memory"]
            if cpu > budget[host][0] or memory > budget[host][1]:
                bad(f"clients hold {cpu} millicores and {memory} bytes on {host} {r.at(t)}")
    over: set[str] = set()
    for s in r.samples:  # from the kernel's side: the declared memory of every live task, best-effort ones too
        use: Counter[str] = Counter()
        for p in {r.procs[pid]["task"]: r.procs[pid] for pid in s["live"] if pid in r.procs}.values():
            use[p["host"]] += r.spec[p["job"]]["memory"]
        now_over = {h for h in use if use[h] > budget[h][1]}
        for h in now_over & over:
            bad(f"live tasks on {h} declare {use[h] >> 20} MiB {r.at(s['t'])}")
        over = now_over
    for p in r.procs.values():
        for e in r.by_task[p["task"]]:
            if e["kind"] == "released" and p["last"] > e["time"] + 0.05:
                bad(f"{p['job']} task {p['task']} lived {p['last'] - e['time']:.2f} s past its release {r.at(e['time'])}")
    why = Counter(x for w in r.writes if w["kind"] == "contend" and w["status"] == 409 for x in w["answer"]["reasons"])
    n = sum(w["kind"] == "contend" for w in grants)
    return (
        n,
        f"{n} large grants, {why['memory']} refused for memory and {why['cpu']} for CPU; fullest host {peak[0]:.0%} CPU, {peak[1]:.1%} memory; {len(r.h['hosts'])} reads of the books; {len(r.samples)} kernel samples",
    )


@promise("a team never passes its quota, and is refused only at it", 20)
def quota(r: Record, bad: Report) -> Evidence:
    writes = [w for w in r.writes if w["kind"] == "quota"]
    granted, over = [w for w in writes if ok(w["status"])], [w for w in writes if w["answer"].get("code") == "over_quota"]
    stopped = {w["job"]: w["t0"] for w in reversed(r.writes) if w["kind"] == "stop"}

    def passes(jobs: Iterable[Json]) -> bool:
        return any(sum(w["size"][i] for w in jobs) > writes[0]["quota"][i] for i in (0, 1))

    for w in granted:  # from the clients' side: what was surely held at once
        if passes(held := [x for x in granted if x["t1"] <= w["t1"] < stopped.get(x["job"], r.end)]):
            bad(f"the team holds {[x['size'] for x in held]} of {w['quota']} {r.at(w['t1'])}")
    live: dict[str, Json] = {}
    for e in r.events:  # and in the order of the log
        if e["kind"] == "job_stopped":
            live.pop(e["job"], None)
        elif e["kind"] == "submitted" and e["job"].startswith("q/"):
            live[e["job"]] = r.spec[e["job"]]
            if passes(live.values()):
                bad(f"{list(live)} pass the quota at entry {e['index']}")
    made = [w for w in writes if any(e["kind"] == "submitted" for e in r.by_job[w["job"]])]
    freed = {e["job"]: r.committed(e["index"]) for e in r.events if e["kind"] == "released"}
    for w in over:
        if not passes([w, *(x for x in made if x["t0"] < w["t1"] and w["t0"] < freed.get(x["job"], r.end))]):
            bad(f"{w['job']} was refused with room in the quota {r.at(w['t0'])}")
    return min(len(granted), len(over)), f"{len(granted)} jobs granted, {len(over)} refused as over the quota"


@promise("placed on data at most 3 s old", 200)
def freshness(r: Record, bad: Report) -> Evidence:
    def silence(host: str, t: float) -> float:
        return max([t - c["t0"] for c in r.during(host, SILENT, t, t) if c["t1"] > t], default=0)

    n = oldest = 0
    for w in r.writes:
        for p in w["answer"].get("placements", []) if ok(w["status"]) else []:
            if r.stays(p["task"], w["answer"]["index"]):
                continue  # a replica that stays
            quiet = min(silence(p["host"], w["t0"]), silence(p["host"], w["t1"]))
            if p["measurement_age_ms"] > 3000 or p["measurement_age_ms"] < quiet * 1000:
                bad(f"{w['job']} went to {p['host']} at a stated {p['measurement_age_ms']} ms, silent for {quiet:.2f} s {r.at(w['t0'])}")
    for e in r.events:
        if e["kind"] == "reserved" and "measurements " in (e["reason"] or ""):
            age = int(e["reason"].split("measurements ")[1].split()[0].replace(",", ""))
            n += 1
            oldest = max(oldest, age)
            if age > 3000:
                bad(f"event {e['sequence']}: {e['reason']}")
    ages = 0
    for x in r.h["hosts"]:
        for host, (_, _, age, _) in x["hosts"].items():
            if (quiet := min(silence(host, x["t0"]), silence(host, x["t1"]))) > 0 and age is not None:
                ages += 1
                if age < quiet * 1000:
                    bad(f"{host} shows an age of {age} ms, silent for {quiet:.2f} s {r.at(x['t0'])}")
    return (
        n,
        f"{n} placements, oldest {oldest} ms; {sum('stale' in w['answer'].get('reasons', []) for w in r.writes)} refused as stale; {ages} ages of silenced hosts",
    )


@promise("of those who race with If-Match 0, one wins", 50)
def races(r: Record, bad: Report) -> Evidence:
    jobs = defaultdict(list)
    for w in r.writes:
        if w["kind"] == "race":
            jobs[w["job"]].append(w)
    for job, writes in jobs.items():
        made = sum(e["kind"] == "submitted" for e in r.by_job[job])
        if made > 1 or sum(ok(w["status"]) for w in writes) > 1:
            bad(f"{job} was made {made} times: {[w['status'] for w in writes]} {r.at(writes[0]['t0'])}")
        if not made and any(w["status"] == 412 for w in writes):
            bad(f"{job} got 412, and was never made {r.at(writes[0]['t0'])}")
    return len(jobs), f"{len(jobs)} races, {sum(w['status'] in UNKNOWN for x in jobs.values() for w in x)} writes left unknown"


@promise("the API's rules hold on every server", 100)
def rules(r: Record, bad: Report) -> Evidence:
    n = sum(r.expected(name, bad) for name in ("input", "limits", "access", "plan", "refusal", "match", "keys"))
    for x in r.h["pages"]:
        if x["repeats"] or x["lacks"]:
            bad(f"a paged list repeats {x['repeats']} jobs, and lacks {x['lacks']} {r.at(x['t'])}")
    asked = {(w["answer"]["index"], w["job"]) for w in r.writes if ok(w["status"]) and "job" in w and w["answer"].get("changed", True)}
    for e in r.events:
        if e["kind"] in ("submitted", "job_stopped") and (e["index"], e["job"]) in asked and not e.get("token"):
            bad(f"event {e['sequence']} names no token")
    return n, f"{n} answers, {len(r.h['pages'])} paged lists"


@promise("the command's exit code tells whether it wrote", 20)
def command(r: Record, bad: Report) -> Evidence:
    for x in r.h["command"]:
        made = sum(e["kind"] == "submitted" for e in r.by_job[x["job"]])
        if made not in {0: [1], 1: [0], 3: [0, 1]}.get(x["code"], []):
            bad(f"apply exited with {x['code']}, and {x['job']} was made {made} times {r.at(x['t0'])}: {x['text']}")
    return len(r.h["command"]), f"by exit code: {dict(Counter(x['code'] for x in r.h['command']))}"


@promise("tokens and secrets", 100)
def tokens(r: Record, bad: Report) -> Evidence:
    n, m, used = r.expected("tokens", bad), r.expected("secrets", bad), 0

    def set_between(t0: float, t1: float) -> list[str]:
        """A task that waits in the queue gets the value of its start."""
        return [w.get("digest", "") for w in r.writes if w["kind"] == "secret" and (ok(w["status"]) or w["status"] in UNKNOWN) and t0 < w["t0"] < t1]

    for w in r.h["write"]:
        if w["kind"] == "secret-use" and ok(w["status"]):
            got = [x for x in r.notes[w["job"]] if x["what"] == "secret"]
            used += bool(got)
            if not got or not all(x["digest"] == w["digest"] or x["digest"] in set_between(w["t0"], x["t"]) for x in got):
                bad(f"{w['what']}: {w['job']} got {len(got)} values, not the right one {r.at(w['t0'])}")
        elif w["kind"] == "secret-use" and w["status"] // 100 == 4 and w["status"] != 429:
            bad(f"{w['job']}, which names a secret, got {w['status']} {r.at(w['t0'])}")
    if not used or not r.h["output"]:
        bad("no task was seen to get a secret")
    for x in r.h["leak"]:
        bad(f"{x['path'][:40]} showed a secret {r.at(x['t'])}: {x['text']}")
    for x in r.h["node_log"]:
        if x["leaks"]:
            bad(f"the log of {x['node']} shows a secret or the token")
    return n, f"{n} uses of new and revoked tokens; {used} tasks got a secret; {m} logs masked"


@promise("a 429 has a cause, and says when to try again", 0)
def overload(r: Record, bad: Report) -> Evidence:
    """This load is far below every limit but one: a read waits at most 2 s behind others of its route."""
    for x in r.h["busy"]:
        if not x["retry_after"] or x["t1"] - x["t0"] < 1.9:
            bad(f"{x['via']} answered {x['path'][:40]} with 429 in {x['t1'] - x['t0']:.2f} s, Retry-After {x['retry_after']} {r.at(x['t0'])}")
    return len(r.h["busy"]), f"{len(r.h['busy'])} answers of 429"
