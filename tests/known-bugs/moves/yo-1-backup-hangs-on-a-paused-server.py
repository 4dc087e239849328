"""YO-1: `snapshot save` hangs if its server stalls in the middle of the backup.

Three servers are in TAILBOUND_ADDR. The one that is writing the backup is paused, and the other two go on
serving. The command must finish on another server, or fail. `--control` kills that server instead.
WAIT sets how many seconds the command is given.
"""

import contextlib
import os
import pathlib
import signal
import subprocess

from lib import CONTROL, PATH, CannotJudge, main, say, until

WAIT = int(os.environ.get("WAIT", 90))


def case(c):
    c.up(servers=3)
    for i in range(500):
        assert c.cli("secret", "set", f"s{i}", input=os.urandom(30000).hex())
    until(lambda: False, 3)

    def writer():
        """The server that has an unnamed file open in its data folder."""
        for name in c.servers:
            for fd in pathlib.Path(f"/proc/{c.running[name].pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if (file := os.readlink(fd)).endswith("(deleted)") and os.path.dirname(file) == str(c.data(name)):
                        return name

    env = dict(PATH=PATH, TAILBOUND_ADDR=c.urls(), TAILBOUND_TOKEN=c.token)
    save = subprocess.Popen([c.bin, "snapshot", "save", c.root / "backup"], env=env)
    try:
        victim = until(writer, 10, "a server to begin the backup", 0.001)
        c.signal(victim, signal.SIGKILL if CONTROL else signal.SIGSTOP)
        if (c.root / "backup").exists():
            raise CannotJudge("the backup ended before the fault")
        say(victim, "is down; `token list` exits with", c.cli("token", "list").returncode)
        if until(lambda: save.poll() is not None, WAIT):
            return say("the backup exited with", save.returncode)
        say("a second backup exits with", c.cli("snapshot", "save", "second").returncode)
        return f"after {WAIT} s the command has printed nothing and not ended, though two servers serve"
    finally:
        save.kill()


main(case, WAIT + 120)
