"""A smaller version serves until it is rolled out, another job takes the memory that it freed, and it then keeps exiting.
The last good version no longer fits. Control: no other job."""

from lib import CONTROL, main, until


def case(c):
    c.up()
    shell = lambda name, script, memory: {"name": name, "command": ["sh", "-c", script], "class": "reserved", "cpu": 0.1, "memory": memory}
    c.apply(shell("web", "exec sleep 600", "1536MiB"), "--wait")
    c.apply(shell("web", f"while [ ! -e {c.root}/broken ]; do sleep 0.2; done; exit 1", "64MiB"), "--wait")
    if not CONTROL:
        c.apply(shell("other", "exec sleep 600", "1536MiB"), check=False)
    (c.root / "broken").touch()
    if not until(lambda: (job := c.get("/v1/jobs/web"))["version"] == 3 and job["ready"], 30):
        return c.cli("status", "web", check=False).text


main(case)
