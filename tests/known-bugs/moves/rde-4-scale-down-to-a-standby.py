"""Two replicas share a lock, and only its holder, the second, is ready. After `scale web 1` it is kept for the first, which waits for its lock.
Control: the first holds the lock."""

from lib import CONTROL, main, until


def case(c):
    c.up()
    (lock := c.root / "lock").touch()
    lock.chmod(0o666)
    script = (
        f"[ $TAILBOUND_TASK_INDEX = {int(CONTROL)} ] && until ! flock -n {lock} true; do sleep 1; done; exec flock {lock} /usr/bin/python3 {c.root}/store.py"
    )
    job = c.store("web", replicas=2, command=["/bin/sh", "-c", script])
    del job["volumes"]
    c.apply(job)
    c.port("web")
    c.cli("scale", "web", 1)
    if not until(lambda: [task["index"] for task in c.get("/v1/jobs/web")["tasks"] if task["state"] == "running"] == [0], 70):
        return "both replicas run on"


main(case)
