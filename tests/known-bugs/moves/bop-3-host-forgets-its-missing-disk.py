"""A host has its data, task and volume folders on one disk. It starts without that disk, and makes a volume beneath the mount point.
`--control`: its data folder is on another disk."""

from lib import CONTROL, ask, main, until


def case(c):
    disk = c.disk("disk", 600)
    c.extra["h1"], c.task_dirs["h1"] = ["--volume-dir", disk / "vols"], disk / "tasks"
    if not CONTROL:
        c.dirs["h1"] = disk / "agent"
    c.up()
    c.apply(c.store())
    ask(c.port("db"), "put a")
    c.cli("stop", "db", "--wait")
    c.crash_host()
    c.unmount(disk)
    c.start("h1")
    until(lambda: c.apply(c.store("queue"), check=False).returncode == 0, 20, step=1)
    if (port := c.serving("queue", 15)) and ask(port, "put b") == "ok":
        return "a replica confirmed a write beneath the mount point, where the disk will hide it"


main(case)
