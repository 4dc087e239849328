"""A replica waits for its missing data, and half of a backup is put back. Its host loses its data and task folders, and the replica starts.
`--control`: the host loses only its task folder."""

import shutil

from lib import CONTROL, ask, main, until


def case(c):
    job, volume = c.stopped_store("a", "b")
    backup = volume.rename(c.root / "backup")
    c.apply(job)
    until(lambda: list(c.root.glob("tasks/**/missing/*")), 30, "the replica to wait")
    owner = backup.stat()
    (backup / "keys").write_text("a\n")
    shutil.copytree(backup, volume)
    for path in (volume, volume / "keys"):
        shutil.chown(path, owner.st_uid, owner.st_gid)
    c.crash_host()
    shutil.rmtree(c.root / "tasks")
    if not CONTROL:
        shutil.rmtree(c.data("h1"))
        c.join_token("h1")
    c.start("h1")
    if (port := c.serving("db", 30)) and ask(port, "all") == "a":
        return "the replica serves half of a backup, and nobody said that it was whole"


main(case)
