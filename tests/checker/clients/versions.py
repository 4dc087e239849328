"""Drills of new versions: one that rolls out with no traffic, and one that is load-tested beside live requests."""

import contextlib
import json
import random
import threading
from collections.abc import Iterator
from time import sleep

from cluster import now, until
from record import Json

from clients.base import MIB
from clients.drills import Drills
from clients.observers import fetch, steadily

SERVICE = dict(cpu=0.1, memory=48 * MIB, require={"role": "d"}, ready={"tcp": True})


@contextlib.contextmanager
def users(d: Drills, job: str, rate: int) -> Iterator[None]:
    """Requests that follow the job's endpoints."""
    listed, done = d.endpoints(job), threading.Event()

    def follow() -> None:
        while not done.wait(0.3):
            listed[:] = d.endpoints(job) or listed

    def ask() -> None:
        t0 = now()
        got = fetch(random.choice(listed)["address"], "/")[0]
        d.log("user", job=job, t0=t0, t1=now(), got=got)

    threading.Thread(target=follow, daemon=True).start()
    try:
        with steadily(rate, ask):
            yield
    finally:
        done.set()


def quiet(d: Drills, status: int, tag: str) -> Json:
    return SERVICE | dict(command=d.program("always", status), promise="p99 under 500 ms at 60 rps", replicas=2, env={"V": tag})


def begin_trial(d: Drills) -> None:
    """Two services prove a version. With no traffic, each gets another and is scaled: one sound, and one that fails every request."""
    jobs = {"t-sound": 200, "t-failing": 500}
    for name in jobs:
        d.serving(name, quiet(d, 200, "old"))
    with users(d, "t-sound", 50), users(d, "t-failing", 50):
        sleep(12)
    for name, status in jobs.items():
        (file := d.c.root / f"{name}.json").write_text(json.dumps(quiet(d, status, "new") | dict(name=name)))
        done = d.c.cli("apply", file, "--wait")
        d.expect("trial", f"`apply --wait` of {name} exits with 0, and says unproved", [0, True], [done.returncode, "unproved" in done.stdout + done.stderr])
        d.expect("trial", f"`status {name}` says unproved", True, "unproved" in d.c.cli("status", name).stdout)
        d.expect("trial", f"{name} is scaled", 0, d.c.cli("scale", name, 3, "--wait").returncode)


def end_trial(d: Drills) -> None:
    def seen(name: str) -> list[object]:
        job = d.job(name)
        return [job["spec"]["env"]["V"], job["rollout"]["state"], bool(job["rollout"].get("unproved"))]

    def replicas(name: str) -> list[int]:
        return [(job := d.job(name))["spec"]["replicas"], job["ready"]]

    wanted = {"t-sound": ["new", "complete", False], "t-failing": ["old", "failed", False]}
    for name in wanted:
        d.expect("trial", f"{name} is still unproved after a scale and the servers' restarts", ["new", "complete", True], seen(name))
    with users(d, "t-sound", 50), users(d, "t-failing", 50):
        until(lambda: all(seen(name) == want for name, want in wanted.items()), 90, 0.5)
    for name, want in wanted.items():
        d.expect("trial", f"under traffic, the version of {name}, its rollout, and whether it is unproved", want, seen(name))
    d.expect("rollback", "`rollback --wait` exits with 0", 0, d.c.cli("rollback", "t-sound", "--wait").returncode)
    for name in wanted:
        until(lambda: replicas(name) == [3, 3], 15, 0.5)
        d.expect("rollback", f"the version and the replicas of {name} after its rollback", ["old", 3, 3], [seen(name)[0], *replicas(name)])
        d.delete(name)


def shared_load_test(d: Drills) -> None:
    """The database answers 100 requests a second, and live requests take 40 of those."""
    database = SERVICE | {"class": "reserved"} | dict(command=["tailbound", "lab", "service", "--workers", "2", "--delay", "20ms"])
    front = SERVICE | dict(command=d.program("front", "l-db"), promise="p99 under 300 ms at 40 rps", replicas=2, calls=["l-db"], depends_on=["l-db"])
    d.serving("l-db", database)
    d.serving("l-front", front)
    with users(d, "l-front", 40):
        sleep(10)
        t0, status = now(), d.put("late", "l-front", front | dict(load_test={"http": "/test"}))[0]
        until(lambda: d.job("l-front")["rollout"]["state"] != "in_progress", 120, 0.5)
        d.log("load_test", job="l-front", t0=t0, t1=now(), status=status, target=0.3, rollout=d.job("l-front")["rollout"])
    d.capacity("l-front")
    for name in ("l-front", "l-db"):
        d.delete(name)
