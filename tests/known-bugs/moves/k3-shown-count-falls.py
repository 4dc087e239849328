"""A server whose disk is full shows a second's requests, and it and the agent are killed at once. The count falls. Control: the disk has room."""

import signal
import subprocess
import time

from lib import CONTROL, fetch, main, until


def case(c):
    disk = c.disk("disk", 400)
    c.dirs["s1"] = disk / "s1"
    c.up()
    port, since = c.web(), int(time.time())
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/others", "bs=1M", *["count=1"] * CONTROL], capture_output=True, check=False)

    def counted():
        return c.counted("web", since, since + 300) or 0

    until(lambda: fetch(port) and counted() > 100, 30, "requests to be shown", 0.02)
    before = counted()
    until(lambda: fetch(port) and counted() > before, 10, "one more second", 0.02)
    shown = counted()
    c.stop("h1", "s1", how=signal.SIGKILL)
    (disk / "others").unlink()
    c.start("s1")
    c.start("h1")
    c.settle()
    if not until(lambda: counted() >= shown, 10):
        return f"the server had shown {shown} requests, and now has {counted()}"


main(case)
