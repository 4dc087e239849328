"""A stopped replica's volume loses one of its two files, and the replica starts without its data. `--control`: it loses both."""

from lib import CONTROL, ask, main


def case(c):
    job, volume = c.stopped_store("a", command=["/bin/sh", "-c", f"touch $VOLUME_DATA/lock; exec /usr/bin/python3 {c.root}/store.py"])
    (volume / "keys").unlink()
    if CONTROL:
        (volume / "lock").unlink()
    c.apply(job)
    if (port := c.serving("db", 15)) and ask(port, "all") == "":
        return "the replica serves without its confirmed key"


main(case)
