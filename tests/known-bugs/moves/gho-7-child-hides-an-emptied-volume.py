"""Model-written. With the agent down, a replica ends just before its child. Its files are deleted, and it starts empty. --control: no child."""

from lib import CONTROL, main, os, signal, time, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "vols"]
    c.up()
    script = "echo a > $VOLUME_DATA/rows; " + ("exec sleep 300" if CONTROL else "(while kill -0 $$; do sleep 0.1; done; sleep 1) & wait")
    c.apply({"name": "db", "class": "reserved", "command": ["/bin/sh", "-c", script], "cpu": 0.1, "memory": "64MiB", "volumes": ["data"]}, "--wait")
    (rows,) = until(lambda: list(c.root.glob("vols/h1/db.*/data/rows")), 20, "its file")
    pid = c.get("/v1/jobs/db")["tasks"][0]["pid"]
    c.stop("h1")
    os.kill(pid, signal.SIGKILL)
    time.sleep(4)
    rows.unlink()
    c.start("h1")
    until(lambda: rows.exists() or "are missing from" in c.cli("status", "db", check=False).text, 60, "a start or a refusal")
    if rows.exists():
        return "it started on an emptied volume"


main(case)
