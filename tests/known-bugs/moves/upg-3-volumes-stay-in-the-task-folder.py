"""Model-written. Volumes where release 0.3.0 kept them stay in a task folder that has its own disk, and go with it. --control: one disk."""

from lib import CONTROL, ask, main, pathlib, shutil, until


def case(c):
    c.mount("-t", "tmpfs", "-o", "size=100m,mode=755", "tmpfs", "/var/lib")
    if CONTROL:
        pathlib.Path("/var/lib/tasks").mkdir()
        (c.root / "tasks").symlink_to("/var/lib/tasks")
    else:
        c.disk("tasks", 100)
    c.extra["h1"] = ["--drain-delay", "200ms"]
    c.up()
    c.apply(job := c.store(**{"class": "reserved"}))
    ask(c.port("db"), "put a")
    c.cli("stop", "db", "--wait")
    c.stop("h1")
    (default,) = pathlib.Path("/var/lib/tailbound-volumes").iterdir()
    shutil.copytree(default, former := c.root / "tasks" / f"{default.name}.volumes")
    for path in default.rglob("*"):
        shutil.chown(former / path.relative_to(default), path.stat().st_uid, path.stat().st_gid)
    shutil.rmtree(default)
    c.start("h1")
    until(lambda: c.apply(job, check=False).returncode == 0, 30, "the job's return", step=1)
    until(lambda: ask(c.port("db"), "all") == "a", 10, "its data")
    if not list(default.glob("*/data/keys")):
        return f"the only copy of the data is in {former}"


main(case)
