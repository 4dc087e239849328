"""Checks of what a report and `capacity` claim, against the requests that were really sent."""

import bisect
from collections import Counter, defaultdict

import task
from record import Json, Record, Report

from checks.latency import exported, exporters, requests_sent, touches, unannounced
from checks.registry import Evidence, promise

ALLOWED = {"x-timed": 0.5}  # the share that may miss, where it is not 1%


def clients_count(r: Record, job: str) -> dict[int, Counter[str]]:
    """For each second, the fewest and the most `missed`, and the fewest and the most `sent`."""
    seconds: dict[int, Counter[str]] = defaultdict(Counter)
    if tasks := exporters(r, job):
        for s in range(int(r.run["t"]), int(r.end) + 60):
            for bound, spans in (("fewest", exported(tasks, s)), ("most", exported(tasks, s, task.TICKS))):
                seconds[s].update({f"{bound} sent": len(spans), f"{bound} missed": sum(failed or us > 1000 * task.TARGET_MS for us, failed in spans)})
    elif job == "x-timed":
        sure, maybe = requests_sent(r)
        for s in {*sure, *maybe}:
            seen = [q for q in sure[s] if not unannounced(r, q)]
            seconds[s].update({"fewest sent": len(seen), "fewest missed": sum(q["path"] != "/ok" for q in seen), "most sent": len(sure[s]) + maybe[s]})
            seconds[s]["most missed"] = sum(q["got"] != 200 or q["t1"] - q["t0"] > 0.2 for q in sure[s]) + maybe[s]
    else:  # a drill's requests, which count in some second from their start to their end
        for q in (q for q in r.h["outside"] + r.h["user"] if q["job"] == job):
            missed = q["got"] != 200 or q["t1"] - q["t0"] > 0.5
            seconds[int(q["t1"])].update({"fewest sent": 1, "fewest missed": missed})
            for s in range(int(q["t0"]), int(q["t1"]) + 1):
                seconds[s].update({"most sent": 1, "most missed": missed})
        for n in r.notes[job]:
            seconds[int(n["t"])]["most sent"] += n["what"] == "tested"
    return seconds


@promise("the clients' misses lie between a report's least and most", 300)
def miss_bounds(r: Record, bad: Report) -> Evidence:
    """Periods in which most clocks were wrong are left to `misdated`."""
    verdicts: Counter[object] = Counter()
    for job in sorted({x["job"] for x in r.h["misses"]}):
        truth, wrong = clients_count(r, job), [seconds for step in r.misdated(job) for seconds in step]
        for x in (x for x in r.h["misses"] if x["job"] == job):
            period = range(x["start"], x["end"])
            if period.start < min((s for s in truth if truth[s]["most sent"]), default=0) + 3 or any(touches(period, w) for w in wrong):
                continue
            real = sum((truth[s] for s in period), Counter[str]())
            where = f"{x['via']} says of {job}, {len(period)} s from {r.at(period.start)}, asked {x['t'] - period.stop:.0f} s later"
            verdicts[x["kept"]] += 1
            if x["misses"] and not (x["misses"]["least"] <= real["most missed"] and real["fewest missed"] <= x["misses"]["most"]):
                bad(f"{where}: {x['misses']['least']} to {x['misses']['most']} missed, at a coverage of {x['coverage']}; the clients had {dict(real)}")
            if x["kept"] and real["fewest missed"] > ALLOWED.get(job, 0.01) * real["most sent"]:
                bad(f"{where}: kept; the clients had {dict(real)}")
            if not is_whole(x):
                continue
            busy, unreachable = [truth[s] for s in period if truth[s]["fewest sent"]], x["unreachable_seconds"]
            if unreachable > len(period) - len(busy):
                bad(f"{where}: unreachable for {unreachable} s, though {len(busy)} s had requests")
            presumed = 2 * unreachable * max((truth[s]["most sent"] for s in period), default=0)  # twice the traffic, all missed
            if x["kept"] is None and not unreachable or x["misses"]["most"] - x["misses"]["least"] > presumed:
                bad(f"{where}: all was measured, with {unreachable} s unreachable, but the verdict is {x['kept']} and the bounds are {x['misses']}")
    return sum(verdicts.values()), f"periods by whether they were kept: {dict(verdicts)}"


def is_whole(x: Json) -> bool:
    return bool(x["misses"] and x["coverage"] == 1 and x["job"].startswith(("counter", "victim")))


@promise("a proven rate has been served within the targets", 50)
def proven_rates(r: Record, bad: Report) -> Evidence:
    for job in sorted({x["job"] for x in r.h["proven"]}):
        seconds: list[tuple[float, int, int]] = [(s, n["most sent"], n["fewest missed"]) for s, n in clients_count(r, job).items()]
        if job == "x-timed":  # only what was answered counts, and a host's second may begin anywhere after a step of fleet time
            ends = sorted((q["t1"], q["path"] != "/ok") for q in r.h["timed"] if isinstance(q["got"], int))
            spans = ((t, ends[i : bisect.bisect(ends, (t + 1, True))]) for i, (t, _) in enumerate(ends))
            seconds = [(t, len(span), sum(missed for _, missed in span)) for t, span in spans]
        sent = [(t, n) for t, n, missed in seconds if missed <= ALLOWED.get(job, 0.01) * n]
        for x in (x for x in r.h["proven"] if x["job"] == job):
            if x["rate"] > (most := max((n for t, n in sent if t < x["t"]), default=0)):
                bad(f"{job} is proven at {x['rate']} a second {r.at(x['t'])}, and no second within its targets had over {most}")
    return len(r.h["proven"]), f"{len(r.h['proven'])} answers; the last were { ({x['job']: x['rate'] for x in r.h['proven']}) }"
