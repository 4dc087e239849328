"""XH-7: a committed container cannot restart while a batch job's image is unpacked.

The image has 150,000 small files. The replica is killed as the last byte arrives. `--control` brings the same archive with `fetch`.
"""

import os
import signal
import time

from downloads import Source, own_podman
from lib import CONTROL, main, say, until


def case(c):
    own_podman(c, c.root)
    source = Source(50)
    small, large = source.image("1", 1), source.image("2", 1, level=1, files=150_000)
    layer = max((body for body, _ in source.files.values() if body[:2] == b"\x1f\x8b"), key=lambda body: int.from_bytes(body[-4:], "little"))
    c.up()
    c.apply({"name": "db", "class": "reserved", "image": small, "command": ["/bin/sleep", "3600"], "cpu": 0.1, "memory": "64MiB"}, "--wait")
    pid = lambda: next((task.get("pid") for task in c.get("/v1/jobs/db").get("tasks", []) if task.get("pid")), None)

    def restart():
        old, start = until(pid, 10, "the replica"), time.time()
        os.kill(old, signal.SIGKILL)
        until(lambda: pid() not in (None, old), 80)
        return time.time() - start

    usual, sent = restart(), source.sent
    own = dict(fetch=[source.file("layer.tar.gz", layer)]) if CONTROL else dict(image=large)
    c.apply(dict(name="etl", tasks=1, cpu=0.1, memory="1GiB", command=["/bin/true"]) | own)
    until(lambda: source.sent - sent >= len(layer), 30, "the pull")
    time.sleep(1)
    beside = restart()
    say(f"a restart takes {usual:.1f} s alone, and {beside:.1f} s beside the batch job\n", c.cli("status", "etl").text)
    if beside > 2 * usual + 4:
        return f"the replica stayed down for {beside:.0f} s, and not {usual:.0f} s, while the batch job's image was unpacked"


main(case)
