"""ZA-6: `volume move --unverified` takes another replica's folder if 0.6.0 sealed it.

`--control`: this release seals the folders. Needs release 0.6.0 in TAILBOUND_RELEASES.
"""

import pathlib
import subprocess

from lib import CONTROL, ask, main, release, say, until


def replicas(c):
    return {i: p for p in c.ports("db") if (i := ask(p, "env TAILBOUND_TASK_INDEX"))}


def case(c):
    c.own_volume_dir()
    for h in ("h1", "h2"):
        c.extra[h] = ["--drain-delay", "200ms"]
    new = c.bin
    if not CONTROL:
        c.bin = release("0.6.0")
    c.up(hosts=2)
    job = c.store(replicas=2)
    c.apply(job, "--wait")
    until(lambda: len(replicas(c)) == 2, 20, "both")
    for i, p in replicas(c).items():
        ask(p, f"put key-of-{i}")
    c.cli("stop", "db", "--wait")
    c.bin = new
    for n in ("s1", "r1", "h1", "h2"):
        c.restart(n)
        until(lambda: c.get("/v1/jobs"), 20, "the server")
    c.settle()
    say("version", c.version())
    zero, one = c.volumes("db")
    to = "h1" if zero["host"] == "h2" else "h2"
    (c.root / "volumes" / to).mkdir(exist_ok=True)
    subprocess.run(["cp", "-a", one["path"], c.root / "volumes" / to / pathlib.Path(zero["path"]).name], check=True)
    c.cli("volume", "move", "db", "--replica", 0, "--to", to, "--unverified")
    until(lambda: c.apply(job, check=False).returncode == 0, 30, "the restarted hosts to take the job", 1)
    until(lambda: len(replicas(c)) == 2, 12)
    say(c.cli("status", "db").text)
    return "; ".join(f"replica {i} is ready with {k}" for i, p in replicas(c).items() if (k := ask(p, "all")) != f"key-of-{i}")


main(case, 110)
