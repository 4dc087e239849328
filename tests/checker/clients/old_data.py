"""Drills in which something comes back on data that is not its latest: a volume, every server's disk, and a backup."""

import json
import os
import shutil
import uuid
from collections.abc import Callable
from pathlib import Path
from time import sleep

from cluster import now, sh, until
from faults.lanes import Faults

from clients.drills import Drills
from clients.observers import fetch


def changed_volume(d: Drills) -> None:
    name, job, written = "x-sealed", d.store_job | dict(replicas=1), ""
    early, latest = d.c.root / "volume.early", d.c.root / "volume.latest"

    def serves(what: str) -> None:
        """It must have every write. It gets one more, and is stopped."""
        nonlocal written
        found = until(lambda: d.endpoints(name), 40)
        d.expect("seals", f"the replica serves {what}", [written], [json.loads(fetch(e["address"], "/all")[1])["log"] for e in found])
        for e in found:
            assert fetch(e["address"], "/" + (value := uuid.uuid4().hex[:16]))[0] == 200
            written += value
        d.delete(name)
        assert until(lambda: d.job(name)["state"] == "stopped", 30)

    def copy(source: Path, to: Path) -> None:
        shutil.rmtree(to, ignore_errors=True)
        sh("cp", "-a", source, to)

    def waits(what: str, spoil: Callable[[], object]) -> None:
        copy(folder, latest)
        spoil()
        d.surely(lambda: d.put("late", name, job), 15)
        d.expect("seals", f"the replica serves from a volume that was {what}", [], until(lambda: d.endpoints(name), 6))
        d.expect("seals", f"`status` gives the cure for a volume that was {what}", True, "volume accept" in d.c.cli("status", name).stdout)

    d.serving(name, job)
    folder = Path(d.get(f"/v1/volumes?job={name}")[1]["volumes"][0]["path"])
    serves("at first")
    copy(folder, early)
    d.serving(name, job)
    serves("after a stop")
    log = folder / "data/log"
    for what, spoil in {"rolled back": lambda: copy(early, folder), "emptied": log.unlink, "cut short": lambda: os.truncate(log, 16)}.items():
        waits(what, spoil)
        copy(latest, folder)
        serves(f"once the volume that was {what} is back")
    waits("rewritten", lambda: log.write_text(written[::-1]))
    written = written[::-1]
    d.expect("seals", "`volume accept` exits with 0", 0, d.c.cli("volume", "accept", name, "--replica", 0).returncode)
    serves("from what was accepted")


def old_disks(d: Drills, faults: Faults) -> None:
    """Every server starts on a copy from before a job was acknowledged, and then on its latest disk."""
    c = d.c

    def swap() -> None:
        with faults.power_off(*c.servers):
            for s in c.servers:
                image, other = c.nodes[s].image, c.root / f"{s}.other"
                os.replace(image, c.root / "swap")
                os.replace(other, image)
                os.replace(c.root / "swap", other)

    for s in c.servers:
        c.freeze(s)
        sh("cp", "--sparse=always", c.nodes[s].image, c.root / f"{s}.other")
        c.thaw(s)
    pids = d.run_idle("after-the-copy", replicas=2)
    swap()
    answers, end = set(), now() + 15
    while now() < end:
        for s in c.servers:
            answers |= {c.call(s, "PUT", "/v1/jobs/on-an-old-disk", d.IDLE)[0], c.call(s, "GET", "/v1/jobs/after-the-copy")[0]}
        sleep(0.05)
    d.expect("old disks", "the servers' answers on old disks", [503], sorted(a for a in answers if a > 0))
    swap()
    d.expect("old disks", "the cluster is whole on its latest disks", True, bool(until(c.whole, 60)))
    sleep(8)  # an order to stop takes effect after the drain delay
    d.expect("old disks", "the later job keeps its processes", [2, pids, pids], [len(pids), d.alive(pids), d.pids("after-the-copy")])
    d.delete("after-the-copy")


def held_restore(d: Drills) -> None:
    """A restore while one relay is down. Its hosts are heard through the others."""
    c, first, relay, backup = d.c, d.c.servers[0], d.c.relays[0], d.c.root / "last-backup"

    def works(token: str) -> bool:
        return c.call(first, "GET", "/v1/jobs", token=token)[0] == 200

    def enrolled() -> bool:
        with c.gateway("e2"):
            return until((c.root / "e2/tls/node.crt").exists, 5)

    assert until(lambda: c.join_token("e2", first), 20) and c.cli("snapshot", "save", backup).returncode == 0
    pids = d.run_idle("after-the-backup", replicas=2)
    for node in (relay, *c.servers):
        c.kill(node)
    d.log("restore_began", t=now())
    c.epochs.clear()
    c.inside(first, c.bin, "snapshot", "restore", backup, "--keep-authority", "--servers", 1, *c.flags(first))
    admin = (c.nodes[first].data / "admin.token").read_text().strip()
    c.start(first)
    d.expect("hold", "an earlier API token works while a relay is away", False, until(lambda: works(c.token), 12, 0.02))
    d.expect("hold", "the restore's own token works meanwhile", True, works(admin))
    d.expect("hold", "an earlier join token enrols meanwhile", False, enrolled())
    d.expect("hold", "tasks that the backup lacks run on meanwhile", [2, pids], [len(pids), d.alive(pids)])
    c.start(relay)
    d.expect("hold", "the API token works once the relay is back", True, until(lambda: works(c.token), 20))
    d.expect("hold", "so does the join token", True, enrolled())
    d.expect("hold", "and the tasks are stopped", True, until(lambda: not d.alive(pids), 25, 0.5))
