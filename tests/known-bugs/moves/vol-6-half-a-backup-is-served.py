"""Half of a backup is written over a stopped replica's file, and the replica serves it. `--control`: the whole backup is."""

from lib import CONTROL, ask, main


def case(c):
    job, volume = c.stopped_store("a", "b")
    backup = (volume / "keys").read_text()
    (volume / "keys").write_text(backup if CONTROL else backup[: len(backup) // 2])
    c.apply(job)
    if (port := c.serving("db", 15)) and ask(port, "all") == "a":
        return "the replica serves one of its two confirmed keys"


main(case)
