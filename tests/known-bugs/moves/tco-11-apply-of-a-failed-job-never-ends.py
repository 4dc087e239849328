"""A batch job whose run was skipped becomes a service, which fails.
Applying the same file again gets no outcome, and the leader floods the Raft log meanwhile.
--control: the name was never a batch job's."""

from lib import CONTROL, main, say, time, until


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.up()
    job = dict(name="api", command=["/bin/false"], cpu=0.1, memory="32MiB")
    if not CONTROL:
        c.apply(job | dict(name="first", tasks=1))
        c.apply(job | dict(tasks=1, after=["first"]))
        until(lambda: c.get("/v1/jobs/api")["state"] == "failed", 20, "the skip")
    c.apply(job)
    until(lambda: c.get("/v1/jobs/api")["state"] == "failed", 40, "the rollout's end")
    index, began = c.get("/v1/cluster")["index"], time.time()
    done = c.apply(job, check=False)
    seconds, entries = time.time() - began, c.get("/v1/cluster")["index"] - index
    say(done.text)
    if done.returncode and entries > 100:
        return f"apply of an unchanged file exited with {done.returncode} after {seconds:.0f} s, and wrote {entries} log entries"


main(case)
