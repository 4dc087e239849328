"""Puts overlapping faults to a real cluster, records what clients see, and checks each promise. See README.md.

Exits with 0 if every promise held, 1 if one broke or had too little evidence, and 2 if the run itself failed.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import forgeries
from clients import gateway, old_data, versions
from clients.drills import Drills
from clients.hopping import hopping_breach
from cluster import Cluster, Log, now, sh
from faults import lanes
from judge import judge, show
from record import load

# Two for the hogs, and the rest for everything else.
CPUS = 6


def parse() -> argparse.Namespace:
    p = argparse.ArgumentParser(prog="scripts/check-promises", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    p.add_argument("program", nargs="?", type=Path, help="the built tailbound")
    p.add_argument("--seed", type=int, default=random.randrange(10**6), help="picks the faults and their order, but not the timing")
    p.add_argument("--servers", type=int, default=3, choices=(3, 5))
    p.add_argument("--faults", help="a comma-separated subset, repeats allowed, of: " + " ".join(lanes.ALL) + ", or none")
    p.add_argument("--seconds", type=int, help="how long the faults go on (default: until each has had its turn)")
    p.add_argument("--no-drills", action="store_true", help="leave out the operator's drills at the end")
    p.add_argument("--drills", help="a comma-separated subset of the drills, by the names that a run prints")
    p.add_argument("--out", type=Path, help="a new folder for the record and the nodes' logs (default: a temporary one)")
    p.add_argument("--check", type=Path, metavar="HISTORY", help="only judge this record")
    p.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    a = p.parse_args()
    if a.check or a.inside:
        return a
    if os.geteuid() or not a.program:
        p.error("run it as root, and name the program")
    if unknown := set(a.faults.split(",") if a.faults else []) - {*lanes.ALL, "none"}:
        p.error(f"no such fault: {unknown}")
    if len(os.sched_getaffinity(0)) < CPUS:
        p.error(f"it needs {CPUS} CPUs")
    if a.out and (a.out / "history.jsonl").exists():
        p.error(f"{a.out} already holds a record")
    return a


def verdict(path: Path) -> int:
    history = load(path)
    results = judge(history)
    partial = history["run"][0]["partial"]  # then thin evidence is no failure
    show(results, partial)
    missed = forgeries.prove(history, results)
    bad = [r.name for r in results if r.violations or (r.thin and not partial)] + missed
    requests = sum(len(history[k]) for k in ("request", "timed", "stored"))
    print(f"totals: {len(history['fault'])} faults, {len(history['attempt'])} API requests, {requests} requests to tasks")
    print("VERDICT:", "FAILED: " + "; ".join(bad) if bad else "every promise held")
    return int(bool(bad))


def outside(a: argparse.Namespace) -> int:
    """Runs this program again in network and mount namespaces of its own, and judges its record."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CPUS])
    out = (a.out or Path(tempfile.mkdtemp(prefix="promise-check-"))).resolve()
    out.mkdir(parents=True, exist_ok=True)
    root = tempfile.mkdtemp(prefix="pc-")
    print(f"seed {a.seed}, record in {out}", flush=True)
    again = [sys.executable, "-B", __file__, *sys.argv[1:], "--seed", str(a.seed), "--out", str(out), "--inside", root]
    child = subprocess.Popen(["unshare", "--net", "--mount", "--propagation", "private", *again], start_new_session=True)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: child.terminate())
    code = child.wait()
    os.rmdir(root)
    if code:
        print("VERDICT: FAILED: the run did not finish")
        return 2
    return verdict(out / "history.jsonl")


def exercise(a: argparse.Namespace, c: Cluster, clients: Drills) -> None:
    c.build()
    began = now()
    c.log("run", t=began, seed=a.seed, servers=c.servers, relays=c.relays, hosts=c.hosts, partial=bool(a.faults or a.seconds or a.no_drills or a.drills))
    clients.begin()
    time.sleep(2)
    rng = random.Random(a.seed)
    server, host, data = (rng.sample(names, len(names)) for names in (lanes.SERVER, lanes.HOST, lanes.DATA))
    if a.faults:
        known = (lanes.SERVER + lanes.SERVER_OPTIONAL, lanes.HOST + lanes.OPTIONAL, lanes.DATA)
        server, host, data = ([f for f in a.faults.split(",") if f in lane] for lane in known)
    faults = lanes.Faults(c, a.seed, clients.epochs)
    faults.run(server, host, data, a.seconds)
    if not a.faults and not a.seconds:
        faults.lone_silence()
    print(time.strftime("%T"), "settling", flush=True)
    clients.finish(began)
    if not a.no_drills:
        drill(clients, faults, a.drills)


def drill(d: Drills, faults: lanes.Faults, only: str | None) -> None:
    """The drills of one stage run at once. A trial spans the restarts of the servers."""
    stages: list[dict[str, Callable[[], None]]] = [
        dict(upgrade=d.rolling_upgrade),
        dict(reused_port=lambda: d.reused_port(faults)),
        dict(
            move=d.moved_volume,
            changed_volume=lambda: old_data.changed_volume(d),
            trial=lambda: versions.begin_trial(d),
            load_test=lambda: versions.shared_load_test(d),
        ),
        dict(gateway=lambda: gateway.drill(d)),
        dict(surge=lambda: gateway.surge(d)),
        dict(hopping_breach=lambda: hopping_breach(d, faults)),
        dict(old_disks=lambda: old_data.old_disks(d, faults)),
        dict(trial=lambda: versions.end_trial(d)),
        dict(restore=d.restore),
        dict(full_disk=lambda: d.full_host_disk(faults)),
        dict(held_restore=lambda: old_data.held_restore(d)),
    ]
    for stage in stages:
        if names := [name for name in stage if not only or name in only.split(",")]:
            print(time.strftime("%T"), "drills:", *names, flush=True)
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda name: stage[name](), names))


def inside(a: argparse.Namespace) -> int:
    assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    root, out = a.inside, a.out
    os.umask(0o022)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sh("mount", "-t", "tmpfs", "-o", "mode=755", "promise-check", root)
    sh("mount", "--make-shared", root)
    sh("mount", "-t", "tmpfs", "promise-check", "/dev/shm")  # agents leave files there
    shutil.copy(a.program, root / "tailbound")  # tasks run as other users, who must be able to read it
    c = Cluster(str(root / "tailbound"), root, out, sorted(os.sched_getaffinity(0)), a.servers, Log(root / "history.jsonl"))
    os.sched_setaffinity(0, c.control)
    clients = Drills(c, sys.executable)
    try:
        exercise(a, c, clients)
    except Exception:
        clients.errors.append(traceback.format_exc())
    finally:
        clients.stop.set()
        for child in clients.children:
            child.kill()
        c.destroy()
        for name in c.nodes:
            text = (out / f"{name}.log").read_text(errors="replace") if (out / f"{name}.log").exists() else ""
            panics = [line[:300] for line in text.splitlines() if "panicked" in line]
            c.log("node_log", node=name, panics=panics, leaks=text.count("sEcReT-") + bool(c.token and c.token in text))
        (out / "history.jsonl").write_bytes((root / "history.jsonl").read_bytes() + (root / "tasks.jsonl").read_bytes())
    print(*set(clients.errors), sep="\n", end="", flush=True)
    return 2 if clients.errors else 0


if __name__ == "__main__":
    args = parse()
    if args.inside:
        os._exit(inside(args))  # clients' threads may still wait for answers
    sys.exit(verdict(args.check) if args.check else outside(args))
