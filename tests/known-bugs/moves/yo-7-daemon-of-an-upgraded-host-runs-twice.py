"""YO-7: without root, a daemon that was started under 0.5.0 runs beside its replica's next copy.

A wrapper starts Redis with `--daemonize yes` on its volume, as start-up scripts do. The cluster is upgraded, and the job is
then stopped and applied again. `--control` starts the job after the upgrade. With `--root` the agent has root.
Needs Redis, and releases 0.5.0 and 0.6.0 in TAILBOUND_RELEASES.
"""

import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import sys

from lib import CONTROL, NOBODY, main, release, say, until


def case(c):
    def redis(port, *words):
        return subprocess.run(["redis-cli", "-p", str(port), *words], capture_output=True, text=True).stdout.strip()

    def copies():
        found = []
        for process in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "comm").read_text() == "redis-server\n" and os.readlink(process / "cwd").startswith(f"{c.root}/"):
                    found.append(int(process.name))
        return found

    newer = {3: release("0.6.0"), 4: c.bin}
    c.bin, is_root = release("0.5.0"), "--root" in sys.argv
    c.own_volume_dir()
    if not is_root:
        c.without_root("h1")
        os.chown(c.disk("volumes", 20), NOBODY, NOBODY)
    c.up()
    job = c.store(command=["/bin/sh", "-c", 'redis-server --port $PORT --dir "$VOLUME_DATA" --daemonize yes --pidfile "$HOME/pid" && exec sleep 100000'])
    try:
        if not CONTROL:
            c.apply(job, "--wait")
        for version, c.bin in newer.items():
            (c.root / "tailbound").unlink(missing_ok=True)
            shutil.copy(c.bin, c.root / "tailbound")
            for name in ("s1", "r1", "h1"):
                c.restart(name)
                until(lambda: False, 3)
            c.settle()
            until(lambda: (c.version() or 0) >= version, 20, "the cluster's new version")
        c.apply(job, "--wait")
        first = c.ports("db")[0]
        c.cli("stop", "db", "--wait")
        say("after `stop --wait`:", copies())
        c.apply(job, "--wait")
        second = c.ports("db")[0]
        assert (redis(second, "set", "k", "v"), redis(second, "save")) == ("OK", "OK")
        if len(both := copies()) > 1:
            redis(first, "shutdown", "save")
            has_key = b"\x01k\x01v" in (pathlib.Path(c.volumes("db")[0]["path"]) / "data/dump.rdb").read_bytes()
            return f"processes {both} both had the volume; once the old one had ended, the file had the new one's saved key: {has_key}"
    finally:
        for pid in copies():
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)


main(case, 240)
