"""Checks of late answers, epochs, revocations, and lists that must agree."""

from collections import Counter

from record import Json, Record, Report

from checks.registry import Evidence, promise


@promise("a write is answered within 6 s, if only with a 504", 500)
def unanswered(r: Record, bad: Report) -> Evidence:
    """Only its own server's death, pause or slow link before the limit excuses a write. A slow disk does not."""

    def excused(a: Json) -> bool:
        found = r.during(a["via"], ("down", "paused", "slow"), a["t0"], min(a["t1"], a["t0"] + 6.4))
        return any(c["what"] != "slow" or "slow_network" in r.faults((c["t0"] + c["t1"]) / 2) for c in found)

    writes = [a for a in r.h["attempt"] if a["method"] != "GET" and a["t0"] < r.end and not excused(a)]
    for a in writes:
        if a["t1"] - a["t0"] > 6.4:
            bad(f"{a['method']} ({a['kind']}) on {a['via']} got {a['status'] or 'no answer'} after {a['t1'] - a['t0']:.1f} s {r.at(a['t0'])}")
    return len(writes), f"{len(writes)} writes; those of over 5.5 s got {dict(Counter(a['status'] for a in writes if a['t1'] - a['t0'] > 5.5))}"


@promise("the epoch changes at a restore and a recovery, and at no other time", 3)
def epochs(r: Record, bad: Report) -> Evidence:
    changes = [x["t"] for x in r.h["restore_began"]] + [x["t"] for x in r.h["expect"] if x["what"] == "--recover runs"]
    periods = [{x["epoch"] for x in r.h["epoch"] if sum(t < x["t"] for t in changes) == i} for i in range(len(changes) + 1)]
    every = {x["epoch"] for x in r.h["epoch"]}
    if None in every or len(every) != len(periods) or any(len(seen) != 1 for seen in periods):
        bad(f"around {len(changes)} restores and recoveries, answers had the epochs {periods}")
    return len(r.h["epoch"]), f"{len(every)} epochs"


@promise("no write takes effect after its token's revocation", 20)
def revocations(r: Record, bad: Report) -> Evidence:
    revoked, n = {x["token"]: x for x in r.h["revoked"]}, 0
    places = {(e["index"], word): e["sequence"] for e in r.events if e["kind"] == "access" and "revoked" in e["reason"] for word in e["reason"].split()}
    for e in r.by_job["x-revoked"]:
        if x := revoked.get(e.get("token")):
            n += 1
            if (e["index"], e["sequence"]) > (x["index"], places.get((x["index"], x["token"]), 0)):  # one entry may hold several writes
                bad(f"entry {e['index']} was written with {x['token']}, which entry {x['index']} revoked {r.at(x['t'])}")
    return n, f"{n} writes raced with {len(revoked)} revocations"


@promise("`cluster members` fails while a server is away", 5)
def members(r: Record, bad: Report) -> Evidence:
    n = 0
    for x in r.h["members"]:
        if away := [c for c in r.during(r.run["servers"], ("down", "paused", "cut_off"), x["t0"], x["t1"]) if c["t0"] < x["t0"] and x["t1"] < c["t1"]]:
            n += 1
            removed = all(any(y["node"] == c["node"] and c["t0"] < y["t"] < x["t1"] for y in r.h["removal"]) and f"{c['node']} " not in x["text"] for c in away)
            if x["code"] == 0 and not removed:
                bad(f"it exited with 0 {x['t0'] - away[0]['t0']:.1f} s after {away[0]['node']} was {away[0]['what']} {r.at(x['t0'])}: {x['text']}")
    if r.h["members"] and all(x["code"] for x in r.h["members"]):
        bad("it never succeeded")
    return n, f"{n} of {len(r.h['members'])} calls met a server that was away throughout"


@promise("Traefik and Prometheus get the job's endpoints", 50)
def discovery(r: Record, bad: Report) -> Evidence:
    for x in r.h["discovery"]:
        if not x["own"] == x["traefik"] == x["prometheus"]:
            bad(f"the lists differ {r.at(x['t'])}: {x}")
    return len(r.h["discovery"]), f"{len(r.h['discovery'])} comparisons"
