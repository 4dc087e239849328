"""A host that was forgotten after the backup is listed again after a restore, and `volume resume` waits for it.
--control: it was forgotten before the backup."""

import time

from lib import CONTROL, CannotJudge, main


def case(c):
    for host in ("h1", "h2"):
        c.extra[host] = ["--volume-dir", c.root / f"volumes-{host}"]
    c.up(1, 1, 2)
    steps = [("snapshot", "save", "b.snap"), ("host", "forget", "h2")]
    for step in steps[::-1] if CONTROL else steps:
        c.cli(*step)
    c.restore("b.snap", "--keep-authority")
    time.sleep(28)
    done = c.cli("volume", "resume", check=False)
    if "since the restore: h2." in done.text:
        return done.text
    if done.returncode:
        raise CannotJudge(done.text)


main(case)
