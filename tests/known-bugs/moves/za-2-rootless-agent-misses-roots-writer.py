"""ZA-2: an agent without root starts a replica beside root's writer.

The job is stopped, and Redis is run by hand on its volume with sudo. `--control` runs it as the agent's user.
"""

import os
import pathlib
import subprocess

from lib import CONTROL, NOBODY, main, say, until


def case(c):
    c.own_volume_dir()
    c.extra["h1"] = ["--drain-delay", "200ms"]
    c.without_root("h1")
    (c.root / "volumes").mkdir()
    os.chown(c.root / "volumes", NOBODY, NOBODY)
    c.up()
    flags = ["--appendonly", "yes", "--appendfsync", "always", "--save", ""]
    job = c.store(command=["redis-server", "--port", "${PORT}", "--dir", "${VOLUME_DATA}", *flags])
    c.apply(job, "--wait")
    c.cli("stop", "db", "--wait")
    data = pathlib.Path(c.volumes("db")[0]["path"]) / "data"
    user = dict(user=NOBODY, group=NOBODY) if CONTROL else {}
    c.running["by hand"] = stray = subprocess.Popen(["redis-server", "--port", "7000", "--dir", data, *flags], stdout=subprocess.DEVNULL, **user)

    def written():
        links = pathlib.Path(f"/proc/{stray.pid}/fd").iterdir()
        return [os.readlink(it) for it in links if os.readlink(it).startswith(str(data)) and it.lstat().st_mode & 0o200]

    until(lambda: False, 2)
    say(until(written, 10, "the file to be open"))
    c.apply(job)
    ready = until(lambda: c.ports("db"), 12)
    say(c.cli("status", "db").text)
    if ready and written():
        return "the replica is ready, and a second Redis has its append-only file open for writing"


main(case, 100)
