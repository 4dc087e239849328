"""Checks of the drills of versions, gateways, old data and service-wide breaches."""

from collections import Counter

import task
from record import Record, Report

from checks.registry import Evidence, promise


def expectations(r: Record, name: str, bad: Report) -> Evidence:
    n = r.expected(name, bad)
    return n, f"{n} expectations"


@promise("a version stays on trial until traffic proves it or rolls it back", 10)
def trials(r: Record, bad: Report) -> Evidence:
    return expectations(r, "trial", bad)


@promise("a rollback leaves the number of replicas alone", 3)
def rollbacks(r: Record, bad: Report) -> Evidence:
    return expectations(r, "rollback", bad)


@promise("a replica starts only on the volume that it left, or on one that was accepted", 15)
def seals(r: Record, bad: Report) -> Evidence:
    return expectations(r, "seals", bad)


@promise("servers that all start on old disks serve nothing, and stop no task", 3)
def old_disks(r: Record, bad: Report) -> Evidence:
    return expectations(r, "old disks", bad)


@promise("a restored cluster takes no earlier token, and gives no order, until every relay has reported", 7)
def hold(r: Record, bad: Report) -> Evidence:
    return expectations(r, "hold", bad)


@promise("a load test does not break the promise of live requests that share its database", 100)
def load_tests(r: Record, bad: Report) -> Evidence:
    n = tested = 0
    for x in r.h["load_test"]:
        live = [q for q in r.h["user"] if q["job"] == x["job"] and x["t0"] < q["t0"] < x["t1"]]
        n, tested = len(live), sum(note["what"] == "tested" for note in r.notes[x["job"]])
        if (missed := sum(q["got"] != 200 or q["t1"] - q["t0"] > x["target"] for q in live)) > 0.01 * n:
            bad(f"{missed} of {n} live requests missed during the test, and the rollout ended as {x['rollout']}")
    return min(n, tested), f"{n} live requests beside {tested} of the test"


@promise("a hung job or a stalled client takes no place from a guaranteed job", 100)
def shares(r: Record, bad: Report) -> Evidence:
    """It is thin unless both were refused, which shows that the gateway was full."""
    sound = [q for q in r.h["outside"] if q["how"] == "ok"]
    for q in sound:
        if q["got"] != 200:
            bad(f"a request to {q['job']} got {q['got']} {r.at(q['t0'])}")
    refused = Counter(q["job"] for q in r.h["outside"] if q["how"] == "hang" and q["got"] == 503)
    return len(sound) * (len(refused) == 2), f"{len(sound)} requests, while others were refused: {dict(refused)}"


@promise("a refusal with Retry-After reached no replica, and counts for its job", 50)
def refusals(r: Record, bad: Report) -> Evidence:
    refused = [q for q in r.h["outside"] if q["got"] == 503 and q["retry_after"] and q["how"] != "first"]
    received = {n["id"] for n in r.h["task"] if n["what"] == "received"}
    for q in refused:
        if q["id"] in received:
            bad(f"a request to {q['job']} was refused, though a replica received it {r.at(q['t0'])}")
    for x in r.h["callers_errors"]:
        if x["errors"] < (n := sum(q["job"] == x["job"] for q in refused)):
            bad(f"{n} requests to {x['job']} were refused, and its callers have {x['errors']} errors")
    return len(refused), f"{len(refused)} refusals; callers' errors {[x['errors'] for x in r.h['callers_errors']]}"


@promise("a surge is refused only above the promised rate, and the rest is answered in time", 100)
def surges(r: Record, bad: Report) -> Evidence:
    n = timely = 0
    for x in r.h["surge"]:
        sent = [q for q in r.h["outside"] if q["job"] == x["job"] and q["how"] == "work"]
        refused = [q for q in sent if q["got"] == 503 and q["retry_after"]]
        n, timely = len(refused), sum(q["got"] == 200 and q["t1"] - q["t0"] < x["target"] for q in sent if q["t0"] > x["t1"] - 8)
        if early := sum(q["t0"] < x["t0"] for q in refused):
            bad(f"{early} requests were refused below the promised rate")
        if timely < 8 * x["promised"]:
            bad(f"the surge's last 8 s had {timely} timely answers, at a promise of {x['promised']} a second")
        if x["refused"] != n:
            bad(f"the clients were refused {n} times, and the report says {x['refused']}")
    return n, f"{n} refusals; {timely} timely answers in the last 8 s"


@promise("a silent gateway or router is named within 3 s", 5)
def silent_proxies(r: Record, bad: Report) -> Evidence:
    due = [x for x in r.h["silent_proxy"] if x["t0"] > x["since"] + 3]
    for x in due:
        if f"{x['proxy']} is silent" not in (x["reason"] or ""):
            bad(f"{x['t0'] - x['since']:.1f} s after the {x['proxy']} was paused, the job's status says: {x['reason']}")
    counts = Counter(x["proxy"] for x in due)
    return min(counts.values()) if len(counts) == 2 else 0, f"reads of over 3 s into a pause: {dict(counts)}"


@promise("a breach that hops between hosts is throttled with no quorum and no disk", 2)
def hopping(r: Record, bad: Report) -> Evidence:
    """By the measure of `throttling`: from 5 s after the second bad window, a hog has half of its earlier use at most.

    A host's own search may do as much, so its log must also name a server's order.
    """

    def rate(pid: int, t0: float, t1: float) -> float:
        points = [(s["t"], s["use"][str(pid)]) for s in r.h["sample"] if t0 < s["t"] < t1 and str(pid) in s["use"]]
        return (points[-1][1] - points[0][1]) / (points[-1][0] - points[0][0]) if len(points) > 5 else 0

    found = {}
    for x in r.h["hopping_breach"]:
        if x["ordered"] != x["hosts"]:
            bad(f"of {x['hosts']}, only {x['ordered']} had been ordered to throttle")
        for p in (p for p in r.h["proc"] if p["job"] in [f"hog-cpu-{host}" for host in x["hosts"]]):
            if before := rate(p["pid"], x["t"] - 5, x["t"]):
                found[p["host"]] = share = rate(p["pid"], x["t"] + 7, x["t"] + task.BREACH) / before
                if share > 0.52:
                    bad(f"the hog on {p['host']} kept {share:.0%} of its earlier use")
    return len(found), "shares: " + ", ".join(f"{host} {share:.0%}" for host, share in found.items())
