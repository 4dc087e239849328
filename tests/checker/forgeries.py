"""Shows that the checks can fail. Each forgery is made in a copy of the real record, and must add a violation."""

import copy
import json
import multiprocessing
import re
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from typing import Any

from cluster import T
from judge import Result, judge
from record import SILENT, History, Json, Record

Forgery = Callable[[History], None]
FORGERIES: list[tuple[str, tuple[str, ...], Forgery]] = []
ORIGINAL: list[tuple[History, dict[str, set[str]]]] = []  # the record and its violations, which forked workers inherit


def forgery(key: str, *parts: str) -> Callable[[Forgery], Forgery]:
    def add(body: Forgery) -> Forgery:
        FORGERIES.append((key, parts, body))
        return body

    return add


def middle(entries: Iterable[T], test: Callable[[T], object]) -> T:
    found = [e for e in entries if test(e)]
    return found[len(found) // 2]


def granted(h: History, kind: str) -> Json:
    return middle(h["write"], lambda w: w["kind"] == kind and w["status"] == 200)


@forgery("durability", "events")
def a_lost_write(h: History) -> None:
    job = granted(h, "contend")["job"]
    for page in h["events"]:
        for e in page["events"]:
            if e["job"] == job:
                e["job"] = "other"


@forgery("refused", "write")
def a_503_that_was_applied(h: History) -> None:
    granted(h, "once")["status"] = 503


@forgery("minority", "attempt")
def a_read_on_the_minority_side(h: History) -> None:
    cuts = [c for c in h["cond"] if c["what"] == "cut_off"]
    down = [c for c in h["cond"] if c["what"] in ("down", "paused")]
    middle(
        h["attempt"],
        lambda a: (
            any(c["node"] == a["via"] and c["t0"] < a["t0"] < a["t1"] < c["t1"] for c in cuts)
            and not any(c["node"] == a["via"] and c["o0"] <= a["t1"] and a["t0"] <= c["o1"] for c in down)
        ),
    )["status"] = 200


@forgery("linearizable", "read")
def a_stale_read(h: History) -> None:
    late = middle(h["read"], lambda x: x["job"] == "reg-0")
    early = next(x for x in h["read"] if x["job"] == "reg-0" and x["version"])
    late.update(version=early["version"], value=early["value"])


@forgery("budgets", "write")
def the_same_memory_granted_twice(h: History) -> None:
    w = middle(h["write"], lambda w: w["kind"] == "contend" and w["status"] == 200 and w["memory"] > 520 << 20)
    h["write"].append(dict(w, job="twin"))


@forgery("budgets", "sample")
def a_process_that_outlives_its_room(h: History) -> None:
    end = h["end"][0]["t"]
    [s for s in h["sample"] if s["t"] < end][-1]["live"].append(next(p for p in h["proc"] if p["job"].startswith("c-"))["pid"])


@forgery("freshness", "write")
def data_3_1_s_old(h: History) -> None:
    granted(h, "probe")["answer"]["placements"][0]["measurement_age_ms"] = 3100


@forgery("throttling", "sample")
def a_hog_that_is_never_slowed(h: History) -> None:
    for s in h["sample"]:
        s["use"] = {pid: s["t"] * 1e6 for pid in s["use"]}


@forgery("guaranteed", "sample")
def a_frozen_guaranteed_task(h: History) -> None:
    pid = next(p for p in h["proc"] if p["job"] == "counter")["pid"]
    next(s for s in h["sample"] if pid in s["live"])["held"][str(pid)] = "cgroup.freeze=1"


@forgery("deploys", "request")
def a_dropped_request(h: History) -> None:
    h["request"][10]["got"] = "ConnectionResetError"


@forgery("batch", "task")
def a_task_launched_twice(h: History) -> None:
    h["task"].append(dict(next(n for n in h["task"] if n["what"] == "start")))


@forgery("batch", "task")
def a_success_that_never_ran(h: History) -> None:
    job = granted(h, "once")["job"]
    h["task"] = [n for n in h["task"] if n["job"] != job]


@forgery("cron", "events")
def a_second_run_after_failover(h: History) -> None:
    next(e for page in h["events"] for e in page["events"] if e["kind"] == "run_started" and e["job"] == "cron-short")  # or there is nothing to forge
    for page in h["events"]:
        page["events"] += [dict(e, sequence=e["sequence"] + 0.5) for e in page["events"] if e["kind"] == "run_started" and e["job"] == "cron-short"]


@forgery("tokens", "expect")
def a_revoked_token_that_works(h: History) -> None:
    middle(h["expect"], lambda e: e["promise"] == "tokens" and e["want"] == 401)["got"] = 200


@forgery("tokens", "task")
def an_old_secret(h: History) -> None:
    middle(h["task"], lambda n: n["what"] == "secret")["digest"] = "0"


def true_window(h: History, kind: str, job: str, count: int) -> Any:
    """A whole second with its true date."""
    wrong = [seconds for step in Record(h).misdated(job) for seconds in step]
    return middle(
        middle(h[kind], lambda x: x["final"] and x["step"] == 1)["windows"][:-12],
        lambda w: w[2] == count and w[4] == 1 and not any(w[0] in seconds for seconds in wrong),
    )


def full_window(h: History) -> Any:
    return true_window(h, "latency", "counter", 400)


@forgery("counts", "latency")
def one_span_too_many(h: History) -> None:
    full_window(h)[2] += 1


@forgery("counts", "latency")
def one_span_too_few(h: History) -> None:  # in each window, since a crash excuses some
    for w in middle(h["latency"], lambda x: x["final"] and x["step"] == 1)["windows"]:
        w[2] -= 1
        w[4] = 0


@forgery("coverage", "latency")
def a_short_window_at_full_coverage(h: History) -> None:
    full_window(h)[2] -= 1


@forgery("history", "latency")
def a_window_that_vanishes(h: History) -> None:
    x = middle(h["latency"], lambda x: x["final"] and x["step"] == 1)
    del x["windows"][-20]


def roll_up(h: History, full_after: float, kind: str = "latency") -> Any:
    """Joins 60 seconds of a final answer. All servers' disks are full that long after them, and at no other time."""
    x = middle(h[kind], lambda x: x["final"] and x["step"] == 1)
    first, minute = x["windows"][-100], x["windows"][-100:-40]
    x["windows"][-100:-40] = [[first[0], 60, sum(w[2] for w in minute), *first[3:]]]
    x["t1"] = (t := first[0] + 60 + full_after) + 1
    h["cond"] = [c for c in h["cond"] if c["what"] != "disk_full"]
    h["cond"] += [dict(node=s, what="disk_full", o0=t, t0=t, t1=t + 1, o1=t + 1) for s in h["run"][0]["servers"]]
    return x["windows"][-41]


def show_early(h: History) -> None:
    """The clients have stopped in a run's last seconds, so a forgery there needs an earlier answer."""
    h["latency"].append(copy.deepcopy(middle(h["latency"], lambda x: x["final"] and x["step"] == 1)) | dict(final=False))


def calm_minute(h: History, kind: str) -> Any:
    h["cond"], h["step"] = [], []
    return roll_up(h, 200, kind)


@forgery("history", "latency", "cond")
def seconds_rolled_up_with_room_on_the_disks(h: History) -> None:
    roll_up(h, 200)
    del h["cond"][1 - len(h["run"][0]["servers"]) :]


@forgery("history", "latency", "cond")
def the_last_minutes_rolled_up(h: History) -> None:
    roll_up(h, 100)


@forgery("monotone", "latency", "cond")
def a_rollup_that_loses_requests(h: History) -> None:
    show_early(h)
    roll_up(h, 200)[2] -= 1


@forgery("counts", "latency")
def a_minute_of_spans_that_is_short_for_good(h: History) -> None:
    minute = calm_minute(h, "latency")
    minute[2], minute[4] = minute[2] - 1, 0


@forgery("port_counts", "port_latency")
def a_minute_of_requests_that_is_short_for_good(h: History) -> None:
    minute = calm_minute(h, "port_latency")
    minute[2], minute[4] = minute[2] // 2, 0


def double_the_first_minute(h: History, kind: str) -> None:
    h["step"] = []
    x = middle(h[kind], lambda x: x["final"] and x["step"] == 1)
    first = next(w for w in x["windows"] if w[2])
    x["windows"] = [[first[0], 60, 2 * sum(w[2] for w in x["windows"] if 0 <= w[0] - first[0] < 60), *first[3:]]]


@forgery("counts", "latency")
def a_first_minute_of_spans_that_counts_twice(h: History) -> None:
    double_the_first_minute(h, "latency")


@forgery("port_counts", "port_latency")
def a_first_minute_of_requests_that_counts_twice(h: History) -> None:
    double_the_first_minute(h, "port_latency")


@forgery("coverage_returns", "latency")
def a_minute_that_stays_uncovered(h: History) -> None:
    calm_minute(h, "latency")[4] = 0.99


@forgery("throttling_paced", "sample")
def a_paced_hog_that_is_never_slowed(h: History) -> None:
    a_hog_that_is_never_slowed(h)


@forgery("full_host", "expect")
def a_task_that_never_ends(h: History) -> None:
    next(e for e in h["expect"] if e["promise"] == "full host")["got"] = "forged"


@forgery("counts", "latency")
def a_p99_that_is_3_percent_off(h: History) -> None:
    full_window(h)[6] *= 1.03


@forgery("recovery", "fault")
def a_cluster_that_stays_down(h: History) -> None:
    h["fault"][0]["whole"] = None


@forgery("restore", "expect")
def a_later_token_that_survives(h: History) -> None:
    next(e for e in h["expect"] if e["promise"] == "restore" and e["want"] == 401)["got"] = 200


@forgery("endpoints", "endpoints")
def a_replica_unlisted_on_a_host_that_is_heard(h: History) -> None:
    def calm(x: Json) -> bool:
        if any(c["node"][0] == "r" and c["what"] == "slow" and c["o0"] < x["t0"] < c["o1"] + 5 for c in h["cond"]):
            return False
        return not any(c["node"][0] == "w" and c["o0"] - 1 < x["t0"] < c["o1"] + 45 * (c["what"] in ("reboot", "unheard")) + 5 for c in h["cond"])

    middle(h["endpoints"], lambda x: len(x["tasks"]) == 3 and h["web"][0]["t0"] < x["t0"] < h["end"][0]["t"] and calm(x))["tasks"].popitem()


@forgery("endpoints", "endpoints")
def a_healthy_replica_unlisted_beside_a_silent_host(h: History) -> None:
    def during(x: Json) -> bool:
        return any(c["node"][0] == "w" and c["what"] in SILENT and c["t0"] + 3 < x["t0"] < c["t1"] for c in h["cond"])

    def has_no_spare(x: Json) -> bool:  # in a rollout the check wants only three of the replicas accounted for
        return sum(p["job"] == "web" and p["t"] < x["t0"] < p["last"] for p in procs) <= 3

    procs = Record(h).procs.values()
    for x in [x for x in h["endpoints"] if during(x) and len(x["tasks"]) < 3 and has_no_spare(x)] or [middle([], bool)]:
        x["tasks"] = dict(list(x["tasks"].items())[1:])


@forgery("endpoints", "endpoints")
def no_endpoint_while_the_relays_are_down(h: History) -> None:
    down = [f for f in h["fault"] if f["name"] == "relays_down"]
    middle(h["endpoints"], lambda x: x["tasks"] and any(f["t0"] + 3 < x["t0"] < f["t1"] - 2 for f in down))["tasks"].clear()


@forgery("withdrawal", "endpoints", "store_endpoints")
def a_dead_host_that_stays_listed(h: History) -> None:
    if not judge(h, "withdrawal")[0].n:
        raise IndexError
    for x in h["endpoints"]:
        x["tasks"] |= {f"9{w}": f"w{w}" for w in (1, 2, 3)}
    for x in h["store_endpoints"]:
        x["tasks"] |= {f"9{d}": f"d{d}" for d in (1, 2, 3)}


@forgery("live_endpoints", "endpoints")
def an_old_replica_that_stays_listed(h: History) -> None:
    first = next(x for x in h["endpoints"] if len(x["tasks"]) == 3)["tasks"]
    if first.keys() & h["endpoints"][-1]["tasks"].keys() == first.keys():
        raise IndexError
    for x in h["endpoints"]:
        x["tasks"] |= first


@forgery("turns", "store_endpoints")
def two_replicas_down_at_once(h: History) -> None:
    if not judge(h, "turns")[0].n or not h["store_endpoints"]:
        raise IndexError
    for x in h["store_endpoints"]:
        x["tasks"] = dict(sorted(x["tasks"].items(), key=lambda t: int(t[0]))[:2])


@forgery("turns", "store_endpoints", "store_size", "cond")
def a_stop_just_before_a_silence_ends(h: History) -> None:
    r = Record(h)
    known = {x["task"] for x in r.notes["x-store"]}
    stop = middle(r.by_job["x-store"], lambda e: e["kind"] == "stopping" and e["reason"] == "it runs another version" and e["task"] in known)
    t = stop["time"]
    up = {str(p["task"]): p["host"] for p in r.procs.values() if p["job"] == "x-store" and p["t"] < t < p["last"]}
    h["cond"] = [dict(node=host, what="unheard", o0=t - 2, t0=t - 2, t1=t + 0.1, o1=t + 0.1) for host in up.values() if host != stop["host"]]
    h["store_size"] = [dict(t0=0, t1=0, replicas=max(2, len(up)))]
    h["store_endpoints"] = [dict(t0=t + d, t1=t + d, tasks=up if d > 0 else {str(stop["task"]): stop["host"]}) for d in (-0.6, -0.3, 0.2)]


@forgery("watches", "watch")
def one_tag_for_two_lists(h: History) -> None:
    middle(h["watch"], lambda x: x["tasks"])["tasks"].popitem()


@forgery("volumes", "dump")
def a_confirmed_write_that_is_gone(h: History) -> None:
    d = [d for d in h["dump"] if d["job"] == "x-store"][-1]
    d["log"] = d["log"][: len(d["log"]) // 32 * 16]


@forgery("volumes", "task")
def a_replica_that_starts_empty(h: History) -> None:
    middle(h["task"], lambda n: n["what"] == "opened" and n["size"] > 3)["size"] = 0


@forgery("volumes", "task")
def two_writers_of_a_volume(h: History) -> None:
    middle(h["task"], lambda n: n["what"] == "opened")["clash"] = True


def port_window(h: History) -> Any:
    return true_window(h, "port_latency", "x-timed", 20)


@forgery("port_counts", "port_latency")
def a_request_counted_twice(h: History) -> None:
    port_window(h)[2] += 1


@forgery("port_coverage", "port_latency")
def an_uncounted_request_at_full_coverage(h: History) -> None:
    for w in middle(h["port_latency"], lambda x: x["final"] and x["step"] == 1)["windows"]:
        w[2] -= 1


@forgery("port_coverage", "port_latency", "cond")
def an_empty_covered_second_while_a_host_keeps_a_wrong_time(h: History) -> None:
    step = middle(h["step"], lambda s: s["fleet"] and s["by"] < 0)
    t0, t1 = step["o1"] - 1, step["o1"] + 20
    h["cond"] += [dict(node=host, what="unheard", o0=t0, t0=t0, t1=t1, o1=t1) for host in h["run"][0]["hosts"]]
    windows = middle(h["port_latency"], lambda x: x["final"] and x["step"] == 1)["windows"]
    for w in [w for w in windows if t0 < w[0] < t0 + 8 and w[1] == 1] or [middle([], bool)]:  # they may have been rolled up
        w[2], w[4] = 0, 1


@forgery("port_coverage", "port_latency", "cond")
def an_old_tasks_last_second_missed_before_a_silence(h: History) -> None:
    r = Record(h)
    x = middle(h["port_latency"], lambda x: x["final"] and x["step"] == 1)
    w = middle(x["windows"], lambda w: w[2] > 10 and w[4] == 1 and not r.during(r.run["servers"], ("clock",), w[0] - 30, w[0] + 30))
    w[2], t = 0, w[0] + 1.1
    h["cond"] += [dict(node=host, what="unheard", o0=t, t0=t, t1=t + 5, o1=t + 5) for host in r.run["hosts"]]


@forgery("coverage_returns", "latency")
def coverage_that_stays_low(h: History) -> None:
    for w in middle(h["latency"], lambda x: x["final"] and x["step"] == 1)["windows"]:
        w[4] = 0.5


@forgery("coverage_returns", "latency", "cond", "step")
def low_coverage_before_the_wrong_date_of_a_pause(h: History) -> None:
    x = middle(h["latency"], lambda x: x["final"] and x["step"] == 1)
    for y in h["latency"]:
        for w in y["windows"]:
            w[4] = 1
    w = middle(x["windows"], bool)
    w[2], w[4], t = 0, 0.5, w[0]
    h["port_latency"], h["step"] = [], [dict(o0=t + 50, o1=t + 70, by=-60, leader=True, fleet=True)]
    h["cond"] = [dict(node="g1", what="paused", o0=t + 64, t0=t + 64, t1=t + 72, o1=t + 72)]


@forgery("monotone", "latency")
def a_count_that_falls(h: History) -> None:
    show_early(h)
    full_window(h)[2] = 0


@forgery("reports", "report")
def a_report_that_is_one_short(h: History) -> None:
    h["report"][0]["promises"][0]["requests"] -= 1


@forgery("logs", "output")
def lines_that_are_printed_twice(h: History) -> None:
    h["output"] += [dict(x, task=-1) for x in h["output"][:1] * 2]


@forgery("stops", "task")
def sigterm_with_no_drain_delay(h: History) -> None:
    for n in h["task"]:
        n["t"] -= 5 * (n["what"] == "sigterm")


@forgery("restarts", "task")
def a_variable_of_the_agents(h: History) -> None:
    middle(h["task"], lambda n: n["what"] == "launched")["env"].append("LD_PRELOAD")


@forgery("runs", "runs")
def a_run_that_was_queued_twice(h: History) -> None:
    for x in h["runs"] or [middle([], bool)]:
        x["wanted"] -= 2


@forgery("races", "write")
def two_winners(h: History) -> None:
    h["write"].append(dict(middle(h["write"], lambda w: w["kind"] == "race" and w["status"] // 100 == 2)))


@forgery("rules", "expect")
def a_key_that_takes_another_request(h: History) -> None:
    middle(h["expect"], lambda e: e["promise"] == "keys")["got"] = 200


@forgery("command", "command")
def a_refusal_that_wrote(h: History) -> None:
    middle(h["command"], lambda x: x["code"] == 0)["code"] = 1


@forgery("states", "state")
def holding_in_a_breach(h: History) -> None:
    for x in h["state"] or [middle([], bool)]:
        x["state"] = "holding"


@forgery("metrics", "metrics")
def a_counter_that_doubles(h: History) -> None:
    middle(h["metrics"], bool)["requests"] = 1e9


@forgery("floor_ends", "sample")
def a_floor_that_outlasts_its_breach(h: History) -> None:
    epochs = {n["host"]: n["epoch"] for n in h["task"] if n["what"] == "spans" and n["epoch"]}
    hosts, last = ({str(p["pid"]): p["host"] for p in h["proc"]}, h["sample"][0]["t"])
    used: dict[str, float] = {}
    if judge(h, "floor_ends")[0].n < 8:
        raise IndexError
    for s in h["sample"]:  # in every third calm spell
        for pid in s["use"]:
            s["use"][pid] = used[pid] = used.get(pid, 0) + (s["t"] - last) * (1 if (s["t"] - epochs[hosts[pid]]) // 27 % 3 == 0 else 9)
        last = s["t"]


@forgery("successors", "proc")
def replicas_that_have_only_just_started(h: History) -> None:
    if not judge(h, "successors")[0].n:
        raise IndexError
    for p in h["proc"]:
        if p["job"] == "web":
            p["t"] = h["end"][0]["t"] - 1


@forgery("blocked", "cond")
def a_grant_on_a_full_disk(h: History) -> None:
    w = granted(h, "probe")
    t = w["t0"]
    h["cond"].append(dict(node=w["answer"]["placements"][0]["host"], what="disk_full", o0=t - 5, t0=t - 5, t1=w["t1"] + 1, o1=w["t1"] + 1))


@forgery("gate", "expect")
def a_gate_that_says_nothing(h: History) -> None:
    middle(h["expect"], lambda e: e["promise"] == "gate")["got"] = [503, False]


@forgery("followers", "expect")
def a_leader_unseated(h: History) -> None:
    middle(h["expect"], lambda e: e["promise"] == "follower")["got"] = "forged"


@forgery("placement", "events")
def a_replica_on_the_wrong_hosts(h: History) -> None:
    for page in h["events"]:
        for e in page["events"]:
            if e["kind"] == "reserved" and e["job"] == "x-timed":
                e["host"] = "w1"


@forgery("misdated", "latency")
def misdated_spans_that_also_count_under_their_true_dates(h: History) -> None:
    true, _ = Record(h).misdated("counter")[-1]
    for w in middle(h["latency"], lambda x: x["final"] and x["step"] == 1)["windows"]:
        w[2] += 400 * (w[0] in true)


@forgery("misdated", "port_latency")
def misdated_requests_that_are_dropped(h: History) -> None:
    dates = {s for _, wrong in Record(h).misdated("x-timed") or [middle([], bool)] for s in wrong}
    for w in middle(h["port_latency"], lambda x: x["final"] and x["step"] == 1)["windows"]:
        w[2] *= w[0] not in dates


@forgery("sources", "port_latency")
def spans_that_fill_a_gap_at_the_port(h: History) -> None:
    middle(h["port_latency"], bool)["sources"] = ["mixed"]


@forgery("history_refusals", "attempt")
def history_refused_by_a_sound_server(h: History) -> None:
    h["attempt"][0].update(status=503, code="history_unavailable", error="forged")


@forgery("overload", "busy")
def a_429_at_once(h: History) -> None:
    h["busy"].append(dict(via="s1", path="/v1/jobs", t0=h["run"][0]["t"], t1=h["run"][0]["t"], retry_after="1"))


@forgery("enrolment", "enrolment")
def an_agent_that_never_enrols(h: History) -> None:
    h["enrolment"][0]["done"] = False


@forgery("moves", "expect")
def a_replica_that_starts_on_a_wrong_copy(h: History) -> None:
    middle(h["expect"], lambda e: e["promise"] == "move" and e["want"] == [])["got"] = ["forged"]


@forgery("tokens", "task")
def secrets_that_are_never_delivered(h: History) -> None:
    h["task"] = [n for n in h["task"] if n["what"] != "secret"]


@forgery("logs", "output")
def a_first_line_that_is_lost_after_a_reboot(h: History) -> None:
    x = middle(h["output"], lambda x: x["t"] > h["run"][0]["t"] + 30 and re.search(r"line \d+ 0 ", x["text"]))
    x["text"] = re.sub(r"line \d+ 0 .*\n", "", x["text"])


@forgery("logs", "task")
def a_tail_that_is_lost_in_an_orderly_shutdown(h: History) -> None:
    middle(h["fault"], lambda f: f["name"] == "data_shutdown")
    for n in h["task"]:
        if n["what"] == "said":
            n["n"] += 100


def plain_call(h: History, method: str) -> tuple[Json, Json]:
    """One from after the faults, and its replica's note."""
    end = h["end"][0]["t"]
    call = middle(h["task"], lambda n: n["what"] == "called" and (n["method"], n["how"], n["got"]) == (method, "ok", "200") and end - 8 < n["t"] < end - 3)
    return call, middle(h["task"], lambda n: n["what"] == "received" and n["id"] == call["id"])


@forgery("deliveries", "task")
def a_post_that_is_delivered_twice(h: History) -> None:
    h["task"].append(plain_call(h, "POST")[1])


@forgery("deliveries", "task")
def a_503_for_a_call_that_was_delivered(h: History) -> None:
    plain_call(h, "POST")[0]["got"] = "503"


@forgery("destinations", "task")
def a_call_that_reaches_another_job(h: History) -> None:
    plain_call(h, "GET")[1]["job"] = "other"


@forgery("destinations", "task")
def the_answer_to_another_call(h: History) -> None:
    plain_call(h, "GET")[0]["body"] = plain_call(h, "POST")[0]["body"]


@forgery("reachable", "task")
def a_get_that_is_not_retried(h: History) -> None:
    plain_call(h, "GET")[0].update(got="502", how="drop")


@forgery("reachable", "task")
def a_post_that_breaks_with_no_cause(h: History) -> None:
    plain_call(h, "POST")[0]["got"] = "502"


@forgery("reachable", "task")
@forgery("autonomy", "task")
def a_router_that_needs_its_agent(h: History) -> None:
    r = Record(h)
    for n in [n for n in h["task"] if n["what"] == "called" and r.during(n["host"], ("down", "paused"), n["t0"], n["t0"])] or [middle([], bool)]:
        n["got"] = "ConnectionRefusedError"


@forgery("convergence", "task")
def a_router_that_never_learns_of_a_replica(h: History) -> None:
    task = plain_call(h, "GET")[1]["task"]
    h["task"] = [n for n in h["task"] if n["what"] != "received" or n["task"] == task]


def rewrite_event(h: History, test: Callable[[Json], object], **fields: Any) -> None:
    sequence = next(e for e in Record(h).events if test(e))["sequence"]
    for page in h["events"]:
        for e in page["events"]:
            if e["sequence"] == sequence:
                e.update(fields)


@forgery("guaranteed", "events")
def a_replica_moved_off_a_sound_host(h: History) -> None:
    first = next(e for e in Record(h).by_job["counter"] if e["kind"] == "reserved")
    rewrite_event(h, lambda e: e["kind"] == "stopping" and e["index"] > first["index"], job="counter", task=first["task"], host=first["host"])


@forgery("sick_hosts", "events")
def a_host_that_was_never_cut_off_is_found_to_flap(h: History) -> None:
    rewrite_event(h, lambda e: e["kind"] == "budget" and e["host"] == "g1", kind="host_sick", reason="it was cut off 2 times in 45 s")


@forgery("sick_hosts", "events", "cond")
def a_new_job_on_a_sick_host(h: History) -> None:
    t = h["run"][0]["t"]
    h["cond"] += [dict(node="w1", what="unheard", o0=t - ago, t0=t - ago, t1=t - ago + 5, o1=t - ago + 5) for ago in (20, 6)]
    rewrite_event(h, lambda e: e["kind"] == "budget" and e["host"] == "w1", kind="host_sick", time=t, reason="it was cut off 2 times in 45 s")


@forgery("quota", "write")
def a_quota_granted_twice(h: History) -> None:
    h["write"].append(dict(middle(h["write"], lambda w: w["kind"] == "quota" and w["status"] == 200 and 2 * w["size"][0] > w["quota"][0])))


@forgery("quota", "write")
def a_refusal_far_below_the_quota(h: History) -> None:
    for w in h["write"]:
        if w["kind"] == "quota":
            w["quota"] = [10 * limit for limit in w["quota"]]


@forgery("unanswered", "attempt", "cond")
def a_write_that_hangs_until_its_server_dies(h: History) -> None:
    a = next(a for a in h["attempt"] if a["method"] == "PUT")
    a.update(status=0, t0=a["t1"] - 6.5)
    h["cond"].append(dict(node=a["via"], what="down", o0=a["t1"] - 0.05, t0=a["t1"], t1=a["t1"] + 1, o1=a["t1"] + 1))


@forgery("unanswered", "attempt")
def a_200_after_7_s(h: History) -> None:
    a = next(a for a in h["attempt"] if a["method"] == "PUT")
    a.update(status=200, t0=a["t1"] - 7)


@forgery("epochs", "epoch")
def an_epoch_that_changes_by_itself(h: History) -> None:
    h["epoch"][0]["epoch"] = "forged"


@forgery("revocations", "revoked")
def a_write_after_a_revocation(h: History) -> None:
    for x in h["revoked"]:
        x["index"] = 0


@forgery("members", "members")
def a_dead_server_that_is_up(h: History) -> None:
    for x in h["members"]:
        x["code"] = 0


@forgery("members", "members")
def a_command_that_always_fails(h: History) -> None:
    for x in h["members"]:
        x["code"] = 1


@forgery("unanswered", "attempt")
def a_write_that_hangs_on_a_slow_disk(h: History) -> None:
    t = next(f for f in h["fault"] if f["name"] == "slow_disks")["t0"] + 0.1
    next(a for a in h["attempt"] if a["method"] == "PUT").update(status=0, t0=t, t1=t + 6.5)


@forgery("epochs", "epoch")
def a_server_in_the_epoch_before_the_restore(h: History) -> None:
    h["epoch"].append(dict(h["epoch"][0], t=h["restore_began"][0]["t"] + 0.01))


@forgery("revocations", "events")
def a_write_later_in_the_revocations_entry(h: History) -> None:
    x, last = h["revoked"][0], h["events"][-1]["events"][-1]["sequence"]
    rewrite_event(h, lambda e: e["sequence"] == last, kind="submitted", job="x-revoked", token=x["token"], index=x["index"])


@forgery("discovery", "discovery")
def a_proxy_that_lacks_a_replica(h: History) -> None:
    middle(h["discovery"], lambda x: x["traefik"])["traefik"].pop()


@forgery("one_signal", "task")
def a_second_sigterm(h: History) -> None:
    h["task"] += [x for x in h["task"] if x["what"] == "sigterm"]


@forgery("backoff", "events", "endpoints")
def a_stop_straight_after_an_outage(h: History) -> None:
    outage = next(f for f in h["fault"] if f["name"] == "majority_down")
    t = min(w["t1"] for w in h["write"] if w["status"] == 200 and w["t1"] > outage["t1"]) + 1
    h["endpoints"].append(dict(h["endpoints"][0], t0=t - 0.3, t1=t - 0.2, tasks={"0": "w1"}))
    rewrite_event(h, lambda e: e["kind"] == "budget", kind="stopping", time=t, job="web", task=0, token=None, reason="it runs another version")


@forgery("backoff", "events", "endpoints")
def a_stop_by_an_apply_straight_after_an_outage(h: History) -> None:
    a_stop_straight_after_an_outage(h)
    rewrite_event(h, lambda e: e["kind"] == "stopping" and e["task"] == 0, token="admin")


@forgery("turns", "events", "store_endpoints", "store_size")
def a_second_stop_just_before_a_scale_down(h: History) -> None:
    first = next(e for e in Record(h).by_job["x-store"] if e["kind"] == "reserved")
    t = first["time"]
    rewrite_event(h, lambda e: e["sequence"] == first["sequence"], kind="stopping", reason="it runs another version")
    h["store_endpoints"] += [dict(t0=t - ago, t1=t - ago, tasks={str(first["task"]): first["host"]}) for ago in (0.6, 0.3)]
    h["store_size"][:0] = [dict(t0=t - 0.1, t1=t - 0.1, replicas=3), dict(t0=t + 0.1, t1=t + 0.1, replicas=1)]


@forgery("endpoints", "endpoints", "cond")
def no_endpoint_while_replicas_serve_after_a_boot(h: History) -> None:
    x = next(x for x in h["endpoints"] if x["t0"] > h["web"][0]["t0"] + 1)
    x["tasks"], t = {}, x["t0"] - 24
    h["cond"] += [dict(node=host, what="reboot", o0=t, t0=t, t1=t, o1=t) for host in h["run"][0]["hosts"]]


@forgery("enrolment", "enrolment", "cond")
def a_slow_enrolment_with_one_server_down(h: History) -> None:
    t = h["end"][0]["t"]
    h["enrolment"].append(dict(host="w1", t0=t, t1=t + 4.5, done=True))
    h["cond"].append(dict(node="s1", what="down", o0=t, t0=t, t1=t + 4, o1=t + 4))


def behind_slow_relays(h: History, t0: float, t1: float, reads: dict[float, int | None]) -> None:
    """Leaves that as the only fault, and those as the only reads of the hosts, each with one age for all."""
    h["cond"] = [dict(node="r1", what="slow", o0=t0, t0=t0, t1=t1, o1=t1)]
    h["hosts"] = [dict(t0=t, t1=t, hosts={host: [{}, {}, age, ""] for host in h["run"][0]["hosts"]}) for t, age in reads.items()]


def only_list(h: History) -> Json:
    """Drops all lists of endpoints but an early, whole one."""
    x = next(x for x in h["endpoints"] if x["t0"] > h["web"][0]["t0"] + 1 and len(x["tasks"]) == 3)
    h["endpoints"], h["store_endpoints"] = [x], []
    return x


@forgery("endpoints", "endpoints")
def a_replica_unlisted_while_no_host_is_measured(h: History) -> None:
    x = only_list(h)
    t = x["t1"] + 0.1
    h["endpoints"].append(dict(x, t0=t, t1=t, tasks=dict(list(x["tasks"].items())[1:])))
    behind_slow_relays(h, t - 3, t + 3, {t: None})


def list_a_dead_straggler(h: History, healed: float, ages: list[int | None]) -> None:
    x = only_list(h)
    t, (task, host) = x["t0"], next(iter(x["tasks"].items()))
    h["proc"] = [dict(p, pid=0, t=t - 20) for p in h["proc"] if p["task"] == int(task)]
    behind_slow_relays(h, t - 12, t - healed, {t - 8: 4000} | {t - 0.1 * i: age for i, age in enumerate(ages, 1)})
    h["cond"].append(dict(node=host, what="reboot", o0=t - 12, t0=t - 12, t1=t - 9, o1=t - 9))


@forgery("live_endpoints", "endpoints")
def a_dead_replica_listed_over_7_s_after_a_shared_silence(h: History) -> None:
    list_a_dead_straggler(h, 7.1, [None, None])


@forgery("live_endpoints", "endpoints")
def a_dead_replica_listed_though_one_server_measures_its_host(h: History) -> None:
    list_a_dead_straggler(h, 6.9, [None, 500])


def others_heard(h: History, host: str, after: float) -> None:
    for y in (y for y in h["hosts"] if y["t0"] > after):
        y["hosts"] |= {other: [{}, {}, 500, ""] for other in y["hosts"] if other != host}


@forgery("live_endpoints", "endpoints")
def a_dead_replica_listed_over_7_s_after_the_others_returned(h: History) -> None:
    list_a_dead_straggler(h, 3, [None, None])
    others_heard(h, h["cond"][-1]["node"], h["endpoints"][0]["t0"] - 7.9)


@forgery("endpoints", "endpoints")
def a_straggler_unlisted_as_the_others_return(h: History) -> None:
    x = only_list(h)
    t, host = x["t1"] + 0.1, next(iter(x["tasks"].values()))
    h["endpoints"].append(dict(x, t0=t, t1=t, tasks=dict(list(x["tasks"].items())[1:])))
    behind_slow_relays(h, t - 5, t + 3, {t - 3: None, t - 0.1: None})
    others_heard(h, host, t - 1)


@forgery("members", "members")
def a_dead_server_left_out_before_its_removal(h: History) -> None:
    t = next(f for f in h["fault"] if f["name"] == "replace_server")["t0"]
    h["cond"], h["removal"] = [dict(node="s1", what="down", o0=t, t0=t, t1=t + 2, o1=t + 2)], [dict(node="s1", t=t + 1.5)]
    h["members"].append(dict(t0=t + 0.5, t1=t + 1, code=0, text="s2 up"))


def settled_period(h: History, job: str, kept: bool) -> Json:
    r = Record(h)
    wrong = {s for step in r.misdated(job) for seconds in step for s in seconds}
    found = [x for x in h["misses"] if x["t"] > r.end and x["start"] > r.run["t"] + 9 and not wrong & {*range(x["start"], x["end"])}]
    return middle(found, lambda x: x["job"] == job and x["kept"] is kept and x["coverage"] == 1 and x["misses"] and x["misses"]["least"])


@forgery("miss_bounds", "misses")
def one_miss_too_many(h: History) -> None:
    misses = settled_period(h, "counter", True)["misses"]
    misses["least"] = misses["most"] = misses["least"] + 1


@forgery("miss_bounds", "misses")
def a_gap_that_adds_no_miss(h: History) -> None:
    x = settled_period(h, "x-timed", True)
    x.update(coverage=0.5, misses=dict(least=0, most=x["misses"]["most"] // 2))


@forgery("miss_bounds", "misses")
def a_breach_that_was_kept(h: History) -> None:
    settled_period(h, "victim-g1", False)["kept"] = True


@forgery("miss_bounds", "misses")
def unknown_though_all_was_measured(h: History) -> None:
    settled_period(h, "counter", True)["kept"] = None


@forgery("miss_bounds", "misses")
def a_most_that_nothing_explains(h: History) -> None:
    settled_period(h, "counter", True)["misses"]["most"] += 1


@forgery("miss_bounds", "misses")
def unreachable_in_a_second_with_requests(h: History) -> None:
    x = settled_period(h, "counter", True)
    x.update(kept=None, unreachable_seconds=1, misses=x["misses"] | dict(most=x["misses"]["most"] + 400))


@forgery("agreed", "old_counts")
def a_server_that_answers_from_its_empty_disk(h: History) -> None:
    middle(h["old_counts"], lambda x: sum(w[2] for w in x["windows"]))["windows"] = []


@forgery("agreed", "old_counts")
def a_server_that_counts_a_copied_file_twice(h: History) -> None:
    for w in middle(h["old_counts"], lambda x: sum(w[2] for w in x["windows"]))["windows"]:
        w[2] *= 2


@forgery("agreed", "port_latency")
def servers_that_differ_in_coverage(h: History) -> None:
    middle(middle(h["port_latency"], lambda x: x["final"])["windows"], lambda w: w[4] == 1)[4] = 0.9


@forgery("proven_rates", "proven")
def a_rate_that_was_only_estimated(h: History) -> None:
    middle(h["proven"], lambda x: x["job"].startswith("victim"))["rate"] = 1000


@forgery("proven_rates", "proven", "timed")
def a_rate_that_was_only_served_late(h: History) -> None:
    middle(h["proven"], lambda x: x["job"] == "x-timed")
    for q in h["timed"]:
        q["path"] = "/late"


def forge_expectation(h: History, promise: str, what: str, got: object) -> None:
    next(e for e in h["expect"] if e["promise"] == promise and what in e["what"])["got"] = got


@forgery("trials", "expect")
def a_failing_version_that_stays(h: History) -> None:
    forge_expectation(h, "trial", "under traffic, the version of t-failing", ["new", "complete", False])


@forgery("rollbacks", "expect")
def a_rollback_that_undoes_a_scale(h: History) -> None:
    forge_expectation(h, "rollback", "the replicas of t-failing", ["old", 2, 2])


@forgery("seals", "expect")
def a_replica_that_starts_on_an_older_volume(h: History) -> None:
    forge_expectation(h, "seals", "serves from a volume that was rolled back", ["forged"])


@forgery("old_disks", "expect")
def a_write_on_an_old_disk(h: History) -> None:
    forge_expectation(h, "old disks", "answers", [200, 503])


@forgery("hold", "expect")
def an_earlier_token_that_works_too_soon(h: History) -> None:
    forge_expectation(h, "hold", "an earlier API token", True)


@forgery("load_tests", "user")
def a_second_of_late_live_requests(h: History) -> None:
    t = h["load_test"][0]["t1"]
    for q in h["user"]:
        q["t1"] += t - 3 < q["t0"] < t - 1


@forgery("shares", "outside")
def a_guaranteed_request_that_is_refused(h: History) -> None:
    middle(h["outside"], lambda q: q["how"] == "ok")["got"] = 503


@forgery("refusals", "outside")
def a_refusal_that_was_delivered(h: History) -> None:
    middle(h["outside"], lambda q: q["how"] == "ok").update(got=503, retry_after="1")


@forgery("refusals", "callers_errors")
def refusals_that_count_for_no_job(h: History) -> None:
    h["callers_errors"][0]["errors"] = 0


@forgery("silent_proxies", "silent_proxy")
def a_paused_proxy_that_is_not_named(h: History) -> None:
    h["silent_proxy"][-1]["reason"] = None


@forgery("hopping", "sample")
def a_hopping_breach_that_slows_nothing(h: History) -> None:
    middle(h["hopping_breach"], bool)
    a_hog_that_is_never_slowed(h)


def unlisted_after_the_relays_return(h: History, spare: bool = True, commits: bool = False, ago: float = 5) -> None:
    x = only_list(h)
    t, run = x["t1"] + 0.1, h["run"][0]
    h["endpoints"].append(dict(x, t0=t, t1=t, tasks=dict(list(x["tasks"].items())[1:])))
    span = dict(o0=t - ago - 10, t0=t - ago - 10, t1=t - ago, o1=t - ago)
    h["cond"] = [dict(span, node=n, what="down" if n[0] == "r" else "unheard") for n in run["relays"] + run["hosts"]]
    h["web_proven"] = [dict(t=t - 1, each=50 if spare else 49, promised=100)]
    h["write"] = [dict(granted(h, "probe"), t0=t - 2, t1=t - 1 if commits else t + 1)]


@forgery("endpoints", "endpoints")
def a_replica_unlisted_after_its_report_could_commit(h: History) -> None:
    unlisted_after_the_relays_return(h, commits=True)


@forgery("endpoints", "endpoints")
def a_replica_unlisted_though_the_promise_needs_it(h: History) -> None:
    unlisted_after_the_relays_return(h, spare=False)


@forgery("endpoints", "endpoints")
def a_replica_unlisted_long_after_the_relays_return(h: History) -> None:
    unlisted_after_the_relays_return(h, ago=12)


@forgery("tokens", "task")
def the_secret_before_the_last(h: History) -> None:
    notes = sorted((n for n in h["task"] if n["what"] == "secret"), key=lambda n: n["t"])
    middle(notes, lambda n: n["digest"] != notes[0]["digest"])["digest"] = notes[0]["digest"]


@forgery("floor_ends", "sample", "events")
def a_floor_that_stays_on_beside_a_search(h: History) -> None:
    a_floor_that_outlasts_its_breach(h)
    for e in (e for page in h["events"] for e in page["events"] if "floor is lifted" in (e["reason"] or "")):
        e["reason"] = "all best-effort work together is 88% likely to harm it"


@forgery("quota", "write")
def a_refusal_just_after_the_room_was_freed(h: History) -> None:
    r, w = Record(h), granted(h, "quota")
    t = r.committed(next(e for e in r.by_job[w["job"]] if e["kind"] == "released")["index"]) + 0.001
    h["write"] = [x if x is w or x["kind"] != "quota" else dict(x, kind="x") for x in h["write"]]
    h["write"] += [dict(w, job="q/forged", t0=t, t1=t, status=409, answer=dict(code="over_quota"), size=w["quota"])]


@forgery("surges", "outside")
def a_surge_that_makes_every_answer_late(h: History) -> None:
    middle(h["surge"], bool)
    for q in h["outside"]:
        q["t1"] += 1


@forgery("surges", "outside", "surge")
def a_refusal_within_the_promised_rate(h: History) -> None:
    next(q for q in h["outside"] if q["how"] == "work").update(got=503, retry_after="1")
    h["surge"][0]["refused"] += 1


@forgery("hopping", "hopping_breach")
def a_host_that_gets_no_order(h: History) -> None:
    h["hopping_breach"][0]["ordered"].pop()


@forgery("endpoints", "endpoints")
def a_replica_unlisted_behind_split_relays_though_its_host_is_heard(h: History) -> None:
    unlisted_after_the_relays_return(h, spare=True, commits=True)
    t = h["endpoints"][-1]["t0"]
    behind_slow_relays(h, t - 5, t + 3, {t: 2900})
    h["cond"][0]["what"] = "deaf"


@forgery("cron", "events")
def a_minute_that_is_skipped_after_a_run_has_ended(h: History) -> None:
    rewrite_event(h, lambda e: e["kind"] == "run_started" and e["job"] == "cron-short", kind="forged")


@forgery("counts", "latency", "cond")
def a_span_that_an_agents_crash_loses(h: History) -> None:
    w = full_window(h)
    w[2], w[4], t = 399, 0.5, w[0] + 1
    h["cond"] = [dict(node=node, what="down", o0=t, t0=t, t1=t + 1, o1=t + 1) for node in ("g1", *h["run"][0]["servers"])]


def attempt(n: int) -> str:
    """How that forgery fares."""
    (key, parts, forge), (history, before) = FORGERIES[n], ORIGINAL[0]
    h = copy.copy(history)
    for part in parts:
        h[part] = json.loads(json.dumps(h[part]))
    try:
        forge(h)
    except (IndexError, StopIteration):
        return "skipped"
    if set((after := judge(h, key)[0]).violations) - before[key]:
        return "caught"
    return "skipped" if after.thin and not after.n else "missed"


def prove(history: History, results: list[Result]) -> list[str]:
    """Returns the forgeries that went unnoticed."""
    ORIGINAL[:] = [(history, {r.key: set(r.violations) for r in results})]
    with ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as pool:
        outcomes = list(pool.map(attempt, range(len(FORGERIES))))
    skipped, missed = ([forge.__name__ for (_, _, forge), outcome in zip(FORGERIES, outcomes) if outcome == which] for which in ("skipped", "missed"))
    tried = len(FORGERIES) - len(skipped)
    print(f"doctored records: {tried - len(missed)} of {tried} caught" + (f"; nothing to forge for {skipped}" if skipped else ""))
    return ["missed " + name for name in missed]
