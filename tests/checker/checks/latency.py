"""Checks of request counts, coverage and history."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable

import task
from record import AGENT, SILENT, Json, Record, Report
from task import Span

from checks.registry import Evidence, promise


def touches(a: range, b: range) -> bool:
    return a.start < b.stop and b.start < a.stop


def may_roll_up(r: Record, start: int, seconds: int, t: float) -> bool:
    """Whether that window may have replaced its seconds by then. Most servers' disks must have been full, and the last two minutes stay."""
    full = [c for c in r.during(r.run["servers"], ("disk_full",), 0, t) if start + seconds + 120 < c["o1"] + 5]
    return seconds == 60 and any(2 * sum(c["o0"] < d["o1"] and d["o0"] < c["o1"] for d in full) > len(r.run["servers"]) for c in full)


def exporters(r: Record, job: str) -> dict[int, Json]:
    """The processes that sent a job's spans."""
    tasks = {}
    for n in r.notes[job]:
        if n["what"] == "spans":
            tasks[n["pid"]] = dict(n, acked=n["first"] - 1)
        elif n["what"] == "acked":
            tasks[n["pid"]]["acked"] = n["tick"]
    return tasks


def exported(tasks: dict[int, Json], second: int, extra: int = 0) -> list[Span]:
    """The spans of a second that were noted as acknowledged, and those of `extra` more exports."""
    each = task.RATE // task.TICKS
    return [
        s
        for t in tasks.values()
        if t["first"] <= second * task.TICKS and (sent := (t["acked"] + 1 + extra - second * task.TICKS) * each) > 0
        for s in task.spans(t["task"], second, t["epoch"])[:sent]
    ]


def spans_sent(r: Record) -> tuple[dict[int, Json], dict[int, tuple[list[Span], int]]]:
    """The processes of `counter`; and for each second the spans that were acknowledged, and how many at most were sent."""
    tasks = exporters(r, "counter")
    return tasks, {s: (exported(tasks, s), len(exported(tasks, s, 1))) for s in range(int(r.run["t"]) - 60, int(r.end) + 180)}


@promise("every span counts once", 100)
def counts(r: Record, bad: Report, overstated: Report = lambda text: 0, lost: Report = lambda text: 0) -> Evidence:
    for n in r.notes["counter"]:
        if n["what"] == "rejected":
            bad(f"an export was rejected: {n}")
    (tasks, sent), steps = spans_sent(r), r.misdated("counter")
    crashes = r.during({t["host"] for t in tasks.values()}, ("reboot",), 0, r.end)
    exact, short, begun = set(), set(), min(t["first"] for t in tasks.values()) // task.TICKS + 3
    for x in r.h["latency"]:
        for start, seconds, count, errors, coverage, p50, p99, p999, most, over in x["windows"]:
            span = range(start, start + seconds)
            if x["t0"] < span.stop or start < begun:
                continue
            want, limit = [s for t in span for s in sent[t][0]], sum(sent[t][1] for t in span)
            where = f"window +{start - r.run['t']:.0f} ({seconds} s) on {x['via']}, asked {x['t0'] - start:.1f} s later {r.faults(start)}"
            left, arrived = any(touches(span, true) for true, _ in steps), any(touches(span, dates) for _, dates in steps)  # `misdated` adds these up
            if count > limit and not arrived:
                bad(f"{where}: {count} spans, but only {limit} were sent")
            elif count < len(want) - (1.011 - coverage) * (coverage < 1) * (
                len(want) if seconds == 1 else seconds * 2 * task.RATE
            ):  # coverage is a share of tasks' seconds
                overstated(f"{where}: {count} of {len(want)} spans at a coverage of {coverage}")
            elif left or arrived:
                continue
            elif count < len(want) and x["final"] and x["t0"] - span.stop > 10:
                if any(c["o0"] - 3 < span.stop and start < c["t0"] for c in crashes):
                    short.add(start if seconds == 1 else None)
                elif seconds == 1:
                    bad(f"{where}: {count} of {len(want)} spans for good, coverage {coverage}")
            elif count == len(want) == limit and count:
                times = sorted(us / 1000 for us, _ in want)
                if seconds == 1:
                    exact.add(start)
                if errors != sum(f for _, f in want) or abs(most - times[-1]) > 1e-6:
                    bad(f"{where}: errors {errors}, max {most}; sent {sum(f for _, f in want)}, {times[-1]}")
                if over and over[0] != sum(t > task.TARGET_MS for t in times):
                    bad(f"{where}: {over[0]} over the target; sent {sum(t > task.TARGET_MS for t in times)}")
                for q, got in ((500, p50), (990, p99), (999, p999)):
                    if abs(got / times[-(-q * count // 1000) - 1] - 1) > 0.011:
                        bad(f"{where}: p{q / 10:g} is {got}, truly {times[-(-q * count // 1000) - 1]}")
        if x["final"] and x["step"] == 1:
            for start, seconds, count, *_ in (w for w in x["windows"] if w[1] > 1):  # a rollup has all that its seconds must have
                sure = [s for s in range(start, start + seconds) if s >= begun and not any(s in true for true, _ in steps)]
                least = sum(len(sent[s][0]) for s in sure if not any(c["o0"] - 3 < s + 1 and s < c["t0"] for c in crashes))
                if count < least:
                    bad(f"the minute from +{start - r.run['t']:.0f} s on {x['via']}: {count} of at least {least} spans for good")
                span = range(start, start + seconds)  # the job's first minute is judged only here
                most = sum(sent[s][1] if s >= begun else task.RATE * sum(t["first"] // task.TICKS <= s + 1 for t in tasks.values()) for s in span)
                if count > most and not any(touches(span, dates) for _, dates in steps):
                    bad(f"the minute from +{start - r.run['t']:.0f} s on {x['via']}: {count} spans, but at most {most} were sent")
            kept = {s for w in x["windows"] if w[1] == 1 or may_roll_up(r, w[0], w[1], x["t1"]) for s in range(w[0], w[0] + w[1])}
            if gone := set(range(int(r.run["t"]) + 8, int(r.end) - 10)) - kept:
                lost(f"{x['via']} lacks {len(gone)} windows, from +{min(gone) - r.run['t']:.0f} to +{max(gone) - r.run['t']:.0f} s")
    return (
        len(exact),
        f"{len(exact)} seconds exact in count, errors, max and over, quantiles within 1.1%; {len(short - {None})} short after a power cut, as documented",
    )


@promise("coverage never overstates", 1000)
def coverage(r: Record, bad: Report) -> Evidence:
    counts(r, lambda text: 0, overstated=bad)
    n = sum(len(x["windows"]) for x in r.h["latency"])
    return n, f"{n} windows read, most within 14 s of their start"


@promise("latency history outlives the servers", 3)
def history(r: Record, bad: Report) -> Evidence:
    counts(r, lambda text: 0, lost=bad)
    n = r.expected("history", bad)
    for kind in ("latency", "port_latency"):
        for s in set(r.run["servers"]) - {x["via"] for x in r.h[kind] if x["final"] and x["step"] == 1}:
            bad(f"{s} gave no {kind} history at the end")
    return (
        n,
        f"{sum(len(r.during(s, ('down',), 0, r.end)) for s in r.run['servers'])} restarts among the faults, and a rolling upgrade read back from {n} servers",
    )


def requests_sent(r: Record) -> tuple[dict[int, list[Json]], Counter[int]]:
    """For each second, the requests to `x-timed` that surely ended in it, and how many more may have."""
    sure = defaultdict(list)
    maybe: Counter[int] = Counter()
    for q in r.h["timed"]:
        if q["got"] in (200, 500) and int(q["t0"]) == int(q["t1"] + 0.02):
            sure[int(q["t0"])].append(q)
        else:  # unanswered, or near a second's edge: it may count in any second until it has timed out
            for s in range(int(q["t0"]), int(q["t1"]) + 2 + 10 * (q["got"] == "TimeoutError")):
                maybe[s] += 1
    return sure, maybe


def unwatched(r: Record, q: Json) -> bool:
    """Whether its agent may have missed a request. A crash loses its last 3 s, and a new agent watches ports within 2 s."""
    return any(
        c["what"] in ("down", "reboot") or c["what"] not in ("disk_stall", "keeper_paused") and c["o0"] < q["t1"] + 0.1
        for c in r.during(q["host"], AGENT, q["t0"] - 2, q["t1"] + 3)
    )


def wiped(r: Record, host: str, second: int) -> bool:
    """Whether every copy of a host's second was destroyed. A server writes within 5 s of getting it, and the host keeps it until then."""

    def unwritten(server: str, until: float) -> bool:
        due = second + 6.5
        for c in sorted(r.during(server, ("down",), second, until + 6), key=lambda c: c["o0"]):
            if c["o0"] > due or c["o1"] > until:
                return bool(c["o0"] <= due)
            due = c["o1"] + 5.5
        return False

    return any(all(unwritten(s, c["o0"]) for s in r.run["servers"]) for c in r.during(host, ("tasks_emptied",), second, r.end))


def unannounced(r: Record, q: Json) -> bool:
    """Whether a request was in the first two seconds of a task that started just as its host fell silent."""
    silences = [c["o0"] for c in r.during(q["host"], SILENT, q["t0"], int(q["t0"]) + 1.5)]  # a second is reported 1.25 s after its start
    if not silences:
        return False
    start = max((p["t"] for p in r.procs.values() if p["task"] == q["task"] and p["t"] < q["t1"] + 0.3), default=0)
    return bool(int(q["t0"]) <= int(start) + 1)


def least_covered(r: Record, sure: dict[int, list[Json]], second: int) -> int:
    """The fewest requests that a second holds at full coverage. A host that hears no server keeps a step's wrong time, and may put another second's requests in place of its own."""
    total = 0
    for host, least in Counter(q["host"] for q in sure[second] if not unannounced(r, q)).items():
        for step in (s for s in r.h["step"] if s["fleet"]):
            other, end = second - step["by"], step["o1"]
            deaf = r.during(host, ("unheard", "deaf"), end, end + 1) + r.during(r.run["relays"], ("slow",), end, end + 1)
            if any(step["o0"] - 1 < min(second, other) and max(second, other) < c["o1"] + 4 for c in deaf):  # 4 s to be heard again
                least = min(least, sum(q["host"] == host for q in sure[other]))
        total += least
    return total


@promise("requests at a port count as their client counts them", 50)
def port_counts(r: Record, bad: Report, overstated: Report = lambda text: 0) -> Evidence:
    (sure, maybe), steps = requests_sent(r), r.misdated("x-timed")
    exact, short, seen = set(), set(), set()
    for x in r.h["port_latency"]:
        for start, seconds, count, *_ in (w for w in x["windows"] if x["final"] and w[1] > 1):  # a rollup has all that its seconds must have
            dated = [s for s in range(start, start + seconds) if s >= min(sure, default=0) + 2 and not any(s in true for true, _ in steps)]
            if count < (least := sum(not unwatched(r, q) and not wiped(r, q["host"], s) for s in dated for q in sure.get(s, []))):
                bad(f"the minute from +{start - r.run['t']:.0f} s on {x['via']}: {count} of at least {least} requests for good")
            span = range(start, start + seconds)  # the job's first minute is judged only here
            most = sum(len(sure.get(s, [])) + maybe[s] for s in span)
            if count > most and not any(touches(span, dates) for _, dates in steps):
                bad(f"the minute from +{start - r.run['t']:.0f} s on {x['via']}: {count} requests, but at most {most} were sent")
        for start, seconds, count, errors, coverage, p50, p99, p999, most, over in x["windows"]:
            if x["t0"] < start + seconds or start < min(sure, default=0) + 2 or start + seconds > r.end:
                continue
            want, slack = [q for s in range(start, start + seconds) for q in sure[s]], sum(maybe[s] for s in range(start, start + seconds))
            where = f"window +{start - r.run['t']:.0f} ({seconds} s) on {x['via']}, asked {x['t0'] - start:.1f} s later {r.faults(start)}"
            span = range(start, start + seconds)
            left, arrived = any(touches(span, true) for true, _ in steps), any(touches(span, dates) for _, dates in steps)  # `misdated` adds these up

            def once(say: Report, text: str) -> None:
                if (start, seconds, count, coverage) not in seen:
                    seen.add((start, seconds, count, coverage))
                    say(text)

            if count > len(want) + slack and not arrived:
                once(bad, f"{where}: {count} requests, but only {len(want) + slack} were sent")
            elif count < len(want):
                if coverage == 1 and count < sum(least_covered(r, sure, s) for s in span):
                    once(
                        overstated,
                        f"{where}: {count} of {len(want)} requests at a coverage of 1; by task {dict(Counter((q['task'], q['host']) for q in want))}",
                    )
                elif x["final"] and x["t0"] - start > 15 and seconds == 1 and not left:
                    if count >= sum(not unwatched(r, q) and not wiped(r, q["host"], start) for q in want):
                        short.add(start)
                    else:
                        once(
                            bad,
                            f"{where}: {count} of {len(want)} requests for good, coverage {coverage}; by task {dict(Counter((q['task'], q['host']) for q in want))}",
                        )
            elif not slack and count and not arrived:
                if seconds == 1:
                    exact.add(start)
                if errors != sum(q["got"] == 500 for q in want):
                    once(bad, f"{where}: {errors} errors; the client saw {sum(q['got'] == 500 for q in want)}")
                if most > max(q["t1"] - q["t0"] for q in want) * 1000 + 1:
                    once(bad, f"{where}: max {most} ms, more than any client waited")
                if over and not sum(q["path"] == "/late" for q in want) <= over[0] <= sum(q["t1"] - q["t0"] > 0.2 for q in want):
                    once(bad, f"{where}: {over[0]} over the target")
    return len(
        exact
    ), f"{len(r.h['timed'])} requests; {len(exact)} seconds exact in count, errors and over; {len(short)} short while an agent was away, as documented"


@promise("coverage of requests at a port never overstates", 500)
def port_coverage(r: Record, bad: Report) -> Evidence:
    port_counts(r, lambda text: 0, bad)
    n = sum(len(x["windows"]) for x in r.h["port_latency"])
    return n, f"{n} windows read"


@promise("while most clocks are wrong, requests are misdated, and none is lost or counted twice", 2)
def misdated(r: Record, bad: Report) -> Evidence:
    """Adds up the seconds around each step of fleet time, with their wrong dates. `coverage` and `port_coverage` still judge each second."""
    (tasks, spans), (sure, _), n = spans_sent(r), requests_sent(r), 0
    crashes = r.during({t["host"] for t in tasks.values()}, ("down", "reboot"), 0, r.end)
    for kind, job in (("latency", "counter"), ("port_latency", "x-timed")):
        periods: list[range] = []
        steps = [range(min(a.start, b.start), max(a.stop, b.stop)) for a, b in r.misdated(job)]
        minutes = {range(w[0], w[0] + w[1]) for x in r.h[kind] if x["final"] and x["step"] == 1 for w in x["windows"] if w[1] > 1}
        for p in sorted(steps + [m for m in minutes if any(touches(m, p) for p in steps)], key=lambda p: p.start):
            if periods and touches(periods[-1], p):
                periods[-1] = range(periods[-1].start, max(periods[-1].stop, p.stop))
            else:
                periods.append(p)
        for p in periods:
            if job == "counter":
                exposed = {(c["node"], s) for c in crashes for s in p if c["o0"] - 4 < s < c["t0"]}  # a crash loses its host's last 3 s
                least = sum(len(spans[s][0]) for s in p) - task.RATE * sum(
                    t["host"] == host for host, s in exposed for t in tasks.values() if t["first"] <= s * task.TICKS <= t["acked"]
                )
                most = sum(spans[s][1] for s in p)
            else:
                least = sum(not unwatched(r, q) for s in p for q in sure[s])
                most = sum(
                    q["t0"] < p.stop and p.start < q["t1"] + 1 + 10 * (q["got"] == "TimeoutError") for q in r.h["timed"] if q not in sure[int(q["t0"])]
                ) + sum(len(sure[s]) for s in p)
            for x in r.h[kind]:
                if not x["final"] or x["step"] != 1 or p.start < r.run["t"] + 3 or p.stop > x["t0"] - 3:
                    continue
                n, count = n + 1, sum(w[2] for w in x["windows"] if w[0] in p)
                if not least <= count <= most:
                    bad(f"{job} on {x['via']}: {count} requests in the {len(p)} s from +{p.start - r.run['t']:.0f} s; between {least} and {most} were sent")
    return n, f"{n} totals around {sum(s['fleet'] for s in r.h['step'])} steps of fleet time"


@promise("one source counts a task's requests", 100)
def sources(r: Record, bad: Report) -> Evidence:
    for kind, source in (("latency", "spans"), ("port_latency", "port")):
        for x in r.h[kind]:
            if set(x["sources"]) - {source}:
                bad(f"{x['via']} names the sources {x['sources']}, where only {source} counts {r.at(x['t0'])}")
    n = len(r.h["latency"]) + len(r.h["port_latency"])
    return n, f"{n} answers"


def last_reported(r: Record, host: str, t: float) -> bool:
    """Whether a partition began just after that second, and lasted until the host's agent restarted. The new agent doubts the last second that was reported."""
    return any(
        c["o0"] - 4 < t < c["t0"] + 1 and r.during(host, ("down", "stopped"), c["o0"], c["o1"]) for c in r.during(host, ("unheard", "deaf"), t - 1, t + 4)
    )


@promise("coverage returns to 1 once everything has arrived", 100)
def coverage_returns(r: Record, bad: Report) -> Evidence:
    (_, spans), (sure, maybe), n = spans_sent(r), requests_sent(r), 0

    def most(job: str, second: int) -> int:
        return spans[second][1] if job == "counter" else len(sure[second]) + maybe[second]

    for kind, job in (("latency", "counter"), ("port_latency", "x-timed")):
        hosts = {p["host"] for p in r.procs.values() if p["job"] == job}
        for x in r.h[kind]:
            if not x["final"] or x["step"] != 1:
                continue
            minutes = [w for w in x["windows"] if w[1] > 1]  # their seconds stand in as covered, with unknown counts
            calm = [
                w
                for w in [w for w in x["windows"] if w[1] == 1] + [[s, 1, math.inf, 0, 1] for m in minutes for s in range(m[0], m[0] + m[1])]
                if r.run["t"] + 12 < w[0] < r.end - 15
                and not r.during(hosts, (*AGENT, "disk_full"), w[0] - 6, w[0] + 5)
                and not r.during(hosts, ("reboot", "tasks_emptied"), w[0] - 25, w[0])
                and not any(wiped(r, host, w[0]) for host in hosts)
            ]  # the ledger has a dead task as running until its host can report
            for true, dates in r.misdated(job):  # neither a second whose requests are under other dates, nor one that holds another's
                waiting = 3 * (job == "counter")  # nor one that still waited for spans at the step
                calm = [w for w in calm if not true.start - waiting <= w[0] < true.stop and not (w[0] in dates and w[2] > most(job, w[0]))]
                calm = [w for w in calm if w[0] not in dates[:4]]  # a host vouches for nothing in the first two seconds after a step
                for c in r.during(hosts, ("down", "stopped", "paused"), true.start, true.stop):  # doubted from its last reported second, by its wrong date
                    if true.start < c["o0"] and (c["what"] != "paused" or c["o1"] - c["o0"] > 5):
                        calm = [w for w in calm if not (w[0] in dates and c["o0"] - 3 < w[0] - dates.start + true.start < c["o1"] + 2)]
            if job == "counter":  # an exporter may back off for as long as its agent was away, and at least 10 s
                away = [c for c in r.during(hosts, ("down", "stopped", "paused"), 0, r.end) if c["what"] != "paused" or c["o1"] - c["o0"] > 5]
                calm = [w for w in calm if not any(c["o0"] <= w[0] < c["o1"] + max(10, c["o1"] - c["o0"]) + 2 for c in away)]
            n += len(calm)
            for start, seconds, _, _, covered, *_ in minutes:  # any other second may have no coverage, and twice the tasks
                whole = sum(start <= w[0] < start + seconds and not any(last_reported(r, host, w[0]) for host in hosts) for w in calm)
                if covered < whole / (2 * seconds - whole):
                    bad(f"{job} on {x['via']}: the minute from +{start - r.run['t']:.0f} s stays at {covered}, with no agent away in {whole} s of it")
            low = [w[0] for w in calm if w[4] < 1]
            if low := [round(t - r.run["t"]) for t in low if t - 1 in low or t + 1 in low or not any(last_reported(r, host, t) for host in hosts)]:
                bad(f"{job} on {x['via']}: coverage stays below 1 at +{low}, with no agent away")
    return n, f"{n} settled windows, away from any fault of their agents"


def filled(windows: list[list[int]], seconds: Iterable[int]) -> dict[range, int]:
    """Each window's count, and 0 for each of those seconds that is in none."""
    counts = {range(w[0], w[0] + w[1]): w[2] for w in windows}
    return counts | {range(s, s + 1): 0 for s in set(seconds).difference(*counts)}


@promise("a count that was shown never falls", 500)
def monotone(r: Record, bad: Report) -> Evidence:
    n = 0
    for kind, job in (("latency", "counter"), ("port_latency", "x-timed")):
        shown: Counter[int] = Counter()
        for x in r.h[kind]:
            for w in x["windows"] if x["step"] == 1 and not x["final"] else []:
                shown[w[0]] = max(shown[w[0]], w[2])
        for x in r.h[kind]:
            if not x["final"] or x["step"] != 1:
                continue
            n += len(shown)
            for span, final in filled(x["windows"], shown).items():
                if final < (count := sum(shown[s] for s in span)):
                    bad(f"{len(span)} s of {job} {r.at(span.start)} were shown as {count}, and end as {final} on {x['via']}")
    return n, f"{n} seconds read early and again at the end"


SPOILING = ("old_disk", "empty_disk", "replace_server", "crash_in_catch_up")


@promise("every server gives the same history, on an old or empty disk too", 10)
def agreed(r: Record, bad: Report) -> Evidence:
    """An answer has no less than any that ended before it began, whichever servers gave them. `counts` and `port_counts` judge the final answers."""
    for kind, job in (("latency", "counter"), ("port_latency", "x-timed")):
        answers = [x for x in r.h[kind] if x["step"] == 1] + [x for x in r.h["old_counts"] if x["job"] == job]
        shown: Counter[range] = Counter()
        for _, has_ended, i in sorted((x[t], t == "t1", i) for i, x in enumerate(answers) for t in ("t0", "t1")):
            x = answers[i]
            for span, count in filled(x["windows"], range(x.get("start", 0), x.get("end", 0))).items():
                if has_ended:
                    shown[span] = max(shown[span], count)
                elif count < (before := max(shown[span], sum(shown[range(s, s + 1)] for s in span))):
                    bad(
                        f"{x['via']} has {count} of {job} in the {len(span)} s from +{span.start - r.run['t']:.0f} s {r.at(x['t0'])}, after {before} were shown"
                    )
        finals = {x["via"]: {w[0]: w for w in x["windows"] if w[0] < r.end - 15} for x in answers if x.get("final")}
        for (a, first), (b, second) in itertools.combinations(finals.items(), 2):
            if differing := sorted(round(s - r.run["t"]) for s in {*first, *second} if first.get(s) != second.get(s)):
                bad(f"at the end, {a} and {b} give different windows of {job} for the seconds {differing}")
    spoilt = [c for f in r.h["fault"] if f["name"] in SPOILING for c in r.during(r.run["servers"], ("down",), f["t0"], f["t1"])]
    n = sum(any(c["node"] == x["via"] and x["start"] < c["o0"] < x["t1"] < c["o1"] + 20 for c in spoilt) for x in r.h["old_counts"])
    return n, f"{len(r.h['old_counts'])} reads of earlier periods, {n} of them within 20 s of their server's return from a fault that spoils a disk"


@promise("the report agrees with the windows and with the batch tasks that ran", 3)
def reports(r: Record, bad: Report) -> Evidence:
    for x in r.h["report"]:
        for p in x["promises"]:
            final = next(y for y in r.h["latency" if p["job"] == "counter" else "port_latency"] if y["final"] and y["step"] == 1 and y["via"] == x["via"])
            windows = [w for w in final["windows"] if x["start"] <= w[0] < x["end"]]
            if [p["requests"], p["failed"]] != (want := [sum(w[i] for w in windows) for i in (2, 3)]):
                bad(f"{x['via']} reports {p['requests']} requests and {p['failed']} failures of {p['job']}, and its windows have {want}")
        ended = [n for n in r.h["task"] if n["what"] == "end" and n["code"] == 0 and n["t"] < x["end"] + 2]
        least = sum(
            x["start"] + 2 < n["t"] < x["end"] - 12
            and not r.during(n["host"], ("reboot", "keeper_killed", "tasks_emptied", "down"), n["t"] - 25, n["t"] + 25)
            and not any(e["kind"] in ("evicted", "stopping") for e in r.by_task[n["task"]])
            for n in ended
        )
        if not least <= x["batch"]["finished_tasks"] <= len(ended):
            bad(f"{x['via']} reports {x['batch']['finished_tasks']} finished batch tasks; between {least} and {len(ended)} did")
    return len(r.h["report"]), f"{len(r.h['report'])} servers' reports; finished batch tasks {[x['batch']['finished_tasks'] for x in r.h['report']]}"


@promise("the promise counters never fall, nor exceed what was sent", 20)
def metrics(r: Record, bad: Report) -> Evidence:
    last: dict[str, Json] = {}
    for x in r.h["metrics"]:
        a = last.get(x["via"])
        last[x["via"]] = x
        if a and x["t1"] < r.end and x["requests"] < a["requests"] and not r.during(x["via"], ("down",), a["t0"] - 8, x["t1"]):
            bad(f"the counter on {x['via']} fell from {a['requests']} to {x['requests']} {r.at(x['t0'])}")
        if x["requests"] > 2 * task.RATE * (x["t1"] - r.run["t"]) or x["good"] > x["requests"]:
            bad(f"{x['via']} counts {x['requests']} requests, {x['good']} good {r.at(x['t0'])}")
    return len(r.h["metrics"]), f"{len(r.h['metrics'])} scrapes"


@promise("history is refused only by a server that has lately started, or cannot write it", 100)
def history_refusals(r: Record, bad: Report) -> Evidence:
    found = [a for a in r.h["attempt"] if a.get("code") == "history_unavailable" and a["t0"] < r.end]
    for a in found:  # a copy takes up to a minute, and a server writes every 5 s
        copying = "has not written" not in a["error"] and r.during(a["via"], ("down",), a["t0"] - 60, a["t1"])
        if not copying and not r.during(a["via"], ("disk_full", "disk_stall", "commit_stall", "slow", "paused"), a["t0"] - 7, a["t1"]):
            bad(f"{a['via']} refused its history {r.at(a['t0'])}: {a['error']}")
    n = len(r.h["latency"]) + len(r.h["port_latency"])
    return n, f"{n} answers and {len(found)} refusals"
