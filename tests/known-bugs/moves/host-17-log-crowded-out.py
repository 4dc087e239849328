"""A task of a job that goes on succeeds, and then over a million tasks of others do, on hollow hosts. After 10 minutes its log is
out of reach, though its host keeps it for an hour. Control: a thousand others. It takes over 10 minutes."""

import subprocess
import time

from lib import CONTROL, CannotJudge, main, say, until

FLOOD = 500 if CONTROL else 505_000


def case(c):
    c.up()
    script = '[ "$TAILBOUND_TASK_INDEX" = 0 ] && echo the-result || sleep 9999'
    c.apply(dict(name="pair", command=["sh", "-c", script], tasks=2, cpu=0.1, memory="64MiB", require=dict(host="h1")))
    [task] = until(lambda: [t["id"] for t in c.get("/v1/jobs/pair").get("tasks", []) if t["state"] == "succeeded"], 30, "a task to succeed")
    ended = time.time()

    def read():
        return c.cli("logs", "pair", "--task", task, check=False).text

    until(lambda: "the-result" in read(), 10, "its log")
    token = c.cli("join-token", "agent", "--name", "hollow-*").stdout.strip()
    flags = ["--data-dir", c.root / "hollow", "--hosts", "90", "--relays", f"{c.ip('r1')}:7404", "--join", c.urls()]
    c.running["hollow"] = subprocess.Popen([c.bin, "lab", "hollow", *flags], env=dict(TAILBOUND_JOIN_TOKEN=token), stderr=subprocess.DEVNULL)
    until(lambda: len(c.fresh()) > 90, 60, "the hollow hosts")
    for zone in "ab":
        c.apply(dict(name=zone, command=["sleep", "0.01"], tasks=FLOOD, cpu=0.1, memory="64MiB", require=dict(zone=zone)))
    for zone in "ab":
        c.cli("wait", zone, "--timeout", "15m", timeout=1000)
    say("the others have finished")
    time.sleep(max(0, ended + 620 - time.time()))
    # Old entries are dropped at a write.
    c.apply(dict(name="last", command=["true"], tasks=1, require=dict(host="h1")), "--wait")
    if not any(b"the-result" in f.read_bytes() for f in c.root.glob("tasks/*/private/logs/**/*") if f.is_file()):
        raise CannotJudge("the host does not have the log")
    if "the-result" not in (said := read()):
        return f"the host has the log, and `logs` says: {said}"


main(case, limit=1150)
