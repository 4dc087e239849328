"""Under an agent without root, a batch task with no retries fills the task disk from outside its folder, and fails. It is excused and runs again.
Control: the agent is root."""

from lib import CONTROL, main, until


def case(c):
    disk = c.disk("tasks", 200)
    for folder in (shared := disk / "tmp", out := c.root / "out"):
        folder.mkdir()
        folder.chmod(0o1777)
    if not CONTROL:
        c.without_root("h1")
    c.up()
    script = f"echo x >> {out}/runs; n=0; while fallocate -l 2M {shared}/$((n += 1)); do :; done; touch {out}/ended; exit 1"
    c.apply(dict(name="download", command=["/bin/sh", "-c", script], tasks=1, retries=0, cpu=0.1, memory="512MiB"))
    until((out / "ended").exists, 30, "the disk to fill")
    until(lambda: all(task["state"] not in ("starting", "running") for task in c.get("/v1/jobs/download")["tasks"]), 20, "its end to be known")
    for file in shared.iterdir():
        file.unlink()
    if until(lambda: len((out / "runs").read_text().split()) > 1, 15):
        return "the task that filled the disk ran again"


main(case)
