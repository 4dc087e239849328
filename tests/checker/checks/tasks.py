"""Checks of batch tasks, schedules, restarts, stops, logs and volumes."""

import bisect
import re
from collections import Counter, defaultdict

from record import AGENT, UNKNOWN, Json, Record, Report, ok

from checks.registry import Evidence, promise


@promise("each batch task completes once", 100)
def batch(r: Record, bad: Report) -> Evidence:
    results, n, again, full = {x["job"]: x for x in r.h["result"]}, 0, 0, 0
    same_id = 0
    launched: dict[int, Json] = {}
    for x in r.h["task"]:
        if x["what"] == "start" and x["t"] < r.end and (first := launched.setdefault(x["task"], x)) is not x:
            if r.during(first["host"], ("reboot", "tasks_emptied"), first["t"], x["t"]):
                same_id += 1  # a reboot queues it again anyway
            else:
                bad(f"task {x['task']} was launched twice {r.at(x['t'])}")
    for w in r.writes:
        if w["kind"] not in ("once", "batch") or not (ok(w["status"]) or w["status"] in UNKNOWN and r.by_job[w["job"]]):
            continue
        job, notes = w["job"], r.notes[w["job"]]
        if not (x := results.get(job, {})):
            if ok(w["status"]):
                bad(f"{job} vanished")
            continue
        if x["state"] not in ("succeeded", "failed"):
            bad(f"{job} is still {x['state']}: {x['counts']}")
            continue
        if x["counts"]["succeeded"] + x["counts"]["failed"] != w["tasks"]:
            bad(f"{job} has {w['tasks']} tasks, but counts {x['counts']}")
        for i in range(w["tasks"]):
            n += 1
            mine, starts = [t for t in x["tasks"] if t["index"] == i], [s for s in notes if s["index"] == i and s["what"] == "start"]
            won, ended = [t for t in mine if t["state"] == "succeeded"], {e["task"] for e in notes if e["what"] == "end" and e["code"] == 0}
            no_room = any(r.during(t["host"], ("disk_full",), w["t0"], x["t"]) for t in mine if t["host"])

            def upset(s: Json) -> object:
                return (
                    any(e["kind"] in ("evicted", "stopping") for e in r.by_task[s["task"]])
                    or any(e["kind"] in ("host_lost", "host_draining") and e["host"] == s["host"] and w["t0"] < e["time"] < x["t"] for e in r.by_job[None])
                    or r.during(s["host"], ("reboot",), s["t"] - 1, x["t"])
                )

            plain = sum(not upset(s) for s in starts[:-1]) + bool(starts)
            if w["how"] == "ok":
                again += len(starts) > 1
                if not won and no_room:
                    full += 1
                elif len(won) != 1:
                    bad(f"{job}[{i}] has {len(won)} completions: {mine} {r.at(w['t0'])}")
                elif won[0]["id"] not in ended:
                    bad(f"{job}[{i}] is recorded as succeeded, but task {won[0]['id']} never finished {r.at(w['t0'])}")
                if plain > 1:
                    bad(f"{job}[{i}] ran {len(starts)} times with no cause: {mine} {r.at(starts[0]['t'])}")
            elif won or plain > w["retries"] + 1 or len(starts) < w["retries"] + 1 and not no_room:
                bad(f"{job}[{i}] ({w['how']}, {w['retries']} retries) ran {len(starts)} times: {mine} {r.at(w['t0'])}")
    return n, f"{n} tasks; {again} ran again for a documented cause ({same_id} under the same id, after a power loss); {full} failed on a host with a full disk"


@promise("cron runs once, and never overlaps", 3)
def cron(r: Record, bad: Report) -> Evidence:
    runs = {job: [e["time"] for e in r.by_job[job] if e["kind"] == "run_started"] for job in ("cron-short", "cron-long")}

    def due(e: Json) -> int:  # while fleet time is ahead, a run starts early, at its time by the wrong clock
        by = next((s["by"] for s in r.h["step"] if s["fleet"] and s["by"] > 0 and s["o0"] < e["time"] < s["o1"] + 1), 0)
        return int((e["time"] + by) // 60)

    started = Counter(due(e) for e in r.by_job["cron-short"] if e["kind"] == "run_started")
    for minute, count in started.items():
        if count > 1:
            bad(f"cron-short had {count} runs in one minute {r.at(minute * 60)}")
    for job, times in runs.items():
        ends = sorted(n["t"] for n in r.notes[job] if n["what"] == "end")
        for k, t in enumerate(times):
            if bisect.bisect(ends, t + 0.05) < k * r.spec[job]["tasks"] and not r.during(r.run["hosts"], ("disk_full",), 0, t):
                bad(f"{job} began a run before the last had ended {r.at(t)}")
    minutes = range(int(r.spec["cron-short"]["t1"] // 60) + 1, int((r.end - 15) // 60) + 1)
    ends = sorted(n["t"] for n in r.notes["cron-short"] if n["what"] == "end")
    for m in minutes:
        outlasted = bisect.bisect(ends, m * 60 + 60) < bisect.bisect(runs["cron-short"], m * 60) * r.spec["cron-short"]["tasks"]  # by the run before
        if m not in started and not outlasted:
            bad(f"cron-short missed a minute {r.at(m * 60)}")
    late = max((t % 60 for t in runs["cron-short"]), default=0)
    return (
        len(minutes),
        f"{len(minutes)} minutes, {sum(bool(r.during(r.run['servers'], (), m * 60 - 0.2, m * 60 + 0.2)) for m in minutes)} with a server fault on the minute; latest start {late:.1f} s; {len(runs['cron-long'])} long runs",
    )


@promise("`run` adds one run, a timeout fails a task, and `stop` ends a schedule", 10)
def runs(r: Record, bad: Report) -> Evidence:
    n = r.expected("runs", bad) + r.expected("timeout", bad)
    for x in r.h["runs"]:
        done = {y["task"] for y in r.notes[x["job"]] if y["what"] == "end"}
        if (
            2 + 2 * sum(e["kind"] == "run_started" for e in r.by_job[x["job"]]) != x["wanted"]
            or len(done) < x["wanted"]
            or x["counts"]["succeeded"] > x["wanted"]
        ):
            if not r.during(r.run["hosts"], ("disk_full",), x["t"] - 70, x["t"]):
                bad(f"{x['job']}: {x['wanted']} tasks were asked for, {len(done)} ran, and it counts {x['counts']} {r.at(x['t'])}")
    for x in r.h["schedule_stopped"]:
        if any(e["kind"] == "run_started" and e["index"] > x["index"] for e in r.by_job[x["job"]]):
            bad(f"{x['job']} ran after its stop")
    return (
        n,
        f"{len(r.h['runs'])} jobs run four times, {r.expected('timeout', lambda _: 0)} timeouts, {len(r.h['schedule_stopped'])} schedules stopped on the minute",
    )


@promise("a replica restarts in place, with its ports and nothing of the agent's", 20)
def restarts(r: Record, bad: Report) -> Evidence:
    launches, users = defaultdict(list), defaultdict(set)
    for x in r.h["task"]:
        if x["job"].startswith("x-crash"):
            launches[x["task"]].append(x)
    for task, notes in launches.items():
        starts = [x for x in notes if x["what"] == "launched"]
        for x in starts:
            users[x["uid"]].add(x["job"])
            if odd := [
                k for k in x["env"] if not k.startswith(("TAILBOUND_", "OTEL_", "PORT")) and k not in ("USER", "HOME", "TMPDIR", "PATH", "LANG", "LC_CTYPE")
            ]:
                bad(f"task {task} was given {odd}")
            if x["fds"] != 5 or not x["uid"] or not x["no_new_privs"]:
                bad(f"task {task} has {x['fds'] - 2} descriptors, user {x['uid']}, no_new_privs {x['no_new_privs']}")
        for k, (a, b) in enumerate(zip(starts, starts[1:])):
            upset, wait = r.during(a["host"], (), starts[0]["t"] - 3, b["t"]), b["t"] - a["t"] - 1
            if (a["port"], a["admin"]) != (b["port"], b["admin"]) and not r.during(a["host"], ("reboot", "tasks_emptied"), a["t"], b["t"]):
                bad(f"task {task} changed its ports {r.at(b['t'])}")
            if not upset and not 0.25 * 2**k <= wait <= 0.25 * 2**k + 2:
                bad(f"task {task}: restart {k + 1} came after {wait:.2f} s {r.at(b['t'])}")
    for user, jobs in users.items():
        if len(jobs) > 1:
            bad(f"{jobs} share user {user}")
    n = sum(x["what"] == "launched" for notes in launches.values() for x in notes)
    return n, f"{n} launches of {len(launches)} tasks"


@promise("a stop gives the drain delay, SIGTERM and the stop timeout", 10)
def stops(r: Record, bad: Report) -> Evidence:
    n = 0
    for x in r.h["stop"]:
        notes = r.notes[x["job"]]
        if not x["stopped"]:
            bad(f"{x['job']} had not stopped after 70 s {r.at(x['t0'])}")
        if not x["ready"] or not notes or len({y["pid"] for y in notes}) > 1 or x["t1"] > r.end:
            continue
        host, term, last = notes[0]["host"], next((y["t"] for y in notes if y["what"] == "sigterm"), None), notes[-1]["t"]
        if r.during(host, ("reboot", "tasks_emptied"), notes[0]["t"], last + 2) or any(
            e["kind"] == "stopping" and e["time"] < x["t0"] for e in r.by_job[x["job"]]
        ):
            continue
        n += 1
        if x["stopped"] and last > x["stopped"]:
            bad(f"{x['job']} was called stopped while it ran {r.at(last)}")
        if not term:
            bad(f"{x['job']} got SIGKILL and no SIGTERM {r.at(last)}")
        elif term - x["t0"] < 5.9:
            bad(f"{x['job']} got SIGTERM {term - x['t0']:.2f} s after its stop was sent {r.at(term)}")
        elif last - term < 1.5:
            bad(f"{x['job']} got SIGKILL {last - term:.2f} s after SIGTERM, of 2 s {r.at(term)}")
        elif last - term > 3.5 and not r.during(host, AGENT, term - 1, last):
            bad(f"{x['job']} lived {last - term:.2f} s after SIGTERM, of 2 s {r.at(term)}")
    return n, f"{n} stops of a task that ignores SIGTERM"


@promise("SIGTERM is sent once", 10)
def one_signal(r: Record, bad: Report) -> Evidence:
    signals = defaultdict(list)
    for x in r.h["task"]:
        if x["what"] == "sigterm" and x["job"].startswith("x-linger"):
            signals[x["job"], x["host"], x["pid"]].append(x["t"])
    for (job, host, _), times in signals.items():
        if len(times) > 1 and not r.during(host, ("reboot", "tasks_emptied"), times[0], times[-1]):
            bad(f"{job} got SIGTERM {len(times)} times {r.at(times[-1])}")
    return len(signals), f"{len(signals)} stops"


@promise("a log has each line once, in order and masked", 1000)
def logs(r: Record, bad: Report) -> Evidence:
    """Only a full disk may leave a gap. A power cut or an emptied task folder may take a run's end, and the next run is whole from its first line."""
    n = 0
    texts: dict[tuple[str, int, str], str] = defaultdict(str)
    for x in r.h["output"]:
        texts[x["job"], x["task"], x["host"]] += x["text"]
    for (job, number, host), text in texts.items():
        last, t = (0, -1), r.run["t"]
        for line in text.split("\n")[:-1]:
            m = re.fullmatch(r"(.*)line (\d+) (\d+) \[secret\] ([\d.]+) end", line)
            n += 1
            later = float(m[4]) if m else t + 1
            full, cut = r.during(host, ("disk_full",), t - 1, later + 1), r.during(host, ("power_cut", "tasks_emptied"), t, later)
            if (not m or m[1] and not (cut and m[3] == "0")) and not full:
                bad(f"{job} task {number} has the line {line[:120]!r} {r.at(t)}")
            if not m:
                continue
            here = int(m[2]), int(m[3])
            if here[0] > last[0] > 0:
                said = max((x["n"] for x in r.notes[job] if x["what"] == "said" and x["run"] == last[0]), default=-1)
                if not r.during(host, ("reboot", "tasks_emptied"), t, later):
                    bad(f"{job} task {number} began again with no cause {r.at(later)}")
                elif last[1] < said and not cut and not full:
                    bad(f"{job} task {number} printed line {said}, but that run's log ends at {last[1]} {r.at(t)}")
            if here <= last or here[1] != (last[1] + 1 if here[0] == last[0] else 0) and not full:
                bad(f"{job} task {number}: line {here} follows {last} {r.at(t)}")
            last, t = here, later
    return n, f"{n} lines of {len(texts)} tasks, followed with a cursor"


@promise("volumes keep every confirmed write, and have one user at a time", 200)
def volumes(r: Record, bad: Report) -> Evidence:
    r.expected("volumes", bad)
    removed = {x["job"]: x for x in r.h["volume_removed"]}

    def life(job: str, t: float) -> int:
        return int(job in removed and t > removed[job]["t0"])

    acks, opens = defaultdict(list), defaultdict(list)
    for x in r.h["stored"]:
        if x["t1"] < r.end:
            acks[x["job"], x["index"], life(x["job"], x["t0"])].append(x)
    for x in r.h["task"]:
        if x["what"] == "opened" and x["t"] < r.end:
            opens[x["job"], x["index"], life(x["job"], x["t"])].append(x)
    for key, found in acks.items():
        for place, count in Counter(x["place"] for x in found).items():
            if count > 1:
                bad(f"{key}: place {place} was confirmed {count} times")
    for key, found in opens.items():
        if len({(x["host"], x["path"]) for x in found}) > 1:
            bad(f"{key} moved: {sorted({x['path'] for x in found})}")
        if f"/{found[0]['host']}/volumes/" not in found[0]["path"]:
            bad(f"{key} is at {found[0]['path']}, which the faults of its host's disk do not reach")
        if found[0]["size"]:
            bad(f"{key} did not start empty {r.at(found[0]['t'])}")
        for x in found:
            if x["clash"]:
                bad(f"{key}: task {x['task']} started while another process held the volume {r.at(x['t'])}")
            if x["mode"] != 0o700 or not x["own"]:
                bad(f"{key}: the volume has mode {x['mode']:o}, or another owner")
            if x["size"] < (need := max((a["place"] + 1 for a in acks[key] if a["t1"] < x["t"] - 0.05), default=0)):
                bad(f"{key} started with {x['size']} of {need} confirmed writes {r.at(x['t'])}")
    for d in r.h["dump"]:
        lost = [a for a in acks[d["job"], d["index"], life(d["job"], d["t0"])] if a["t1"] < d["t0"] and d["log"][a["place"] * 16 :][:16] != a["value"]]
        if lost:
            bad(f"{d['job']}[{d['index']}] lacks {len(lost)} confirmed writes {r.at(d['t0'])}")
    place = {x["task"]: key[:2] for key, found in opens.items() for x in found}
    for s in r.samples:  # from the kernel's side
        tasks = {r.procs[pid]["task"] for pid in s["live"] if pid in r.procs and r.procs[pid]["t"] < s["t"]}
        for key, count in Counter(place[t] for t in tasks if t in place).items():
            if count > 1:
                bad(f"{key} runs {count} times {r.at(s['t'])}")
    for x in r.h["never_up"]:
        bad(f"{x['job']} did not serve within 70 s {r.at(x['t0'])}: {x['why']} {x['tasks']}")
    n = sum(map(len, acks.values()))
    return (
        n,
        f"{n} confirmed writes to {len(opens)} volumes, {sum(map(len, opens.values()))} starts, {len(removed)} removals, {len(r.h['dump'])} read back whole; {dict(Counter(x['what'] for x in r.h['store_change']))}",
    )
