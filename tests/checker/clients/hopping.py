"""A drill of a breach that only a server can see."""

from time import sleep

import task
from cluster import now, until
from faults.lanes import Faults

from clients.base import MIB
from clients.drills import Drills
from clients.jobs import PROMISE


def hopping_breach(d: Drills, faults: Faults) -> None:
    """Two replicas are late in turns, so no host has two bad seconds in a row. A minority of the servers is left, with stalled disks."""
    c, epoch = d.c, int(now()) + 20
    small = dict(cpu=0.05, memory=48 * MIB)
    d.serving("h-victim", small | dict(command=d.program("export", epoch, "hops"), promise=PROMISE, replicas=2, require={"role": "d"}))
    hosts = sorted({t["host"] for t in d.job("h-victim")["tasks"]})
    assert len(hosts) == 2, hosts
    for host in hosts:
        d.put("late", f"hog-cpu-{host}", small | dict(command=d.program("hog", "cpu"), require={"host": host}))
    sleep(max(0, epoch - 3 - now()))
    left = c.servers[: len(c.servers) // 2]
    with faults.down(*faults.rest(*left)), faults.cond(left, "disk_stall", c.freeze, c.thaw):
        sleep(max(0, epoch + 7 - now()))
        ordered = [host for host in hosts if "h-victim as a whole was over its target" in (c.out / f"{host}.log").read_text(errors="replace")]
        sleep(max(0, epoch + task.BREACH - now()))
    d.log("hopping_breach", t=epoch, hosts=hosts, ordered=ordered)
    assert until(c.whole, 60)
    for name in ("h-victim", *(f"hog-cpu-{host}" for host in hosts)):
        d.delete(name)
