"""RL5-3. A host returns without its image, and the pull hangs. A version with a plain command, which could start at once, waits for that pull.
Control: the host has kept the image, and the program is slow to listen. Needs podman, runc and busybox."""

import shutil
import signal
import threading
import time

from lib import CONTROL, CannotJudge, ask, main, until
from registry import REGISTRY, serve_busybox, use_store


def case(c):
    if not all(map(shutil.which, ["podman", "runc", "busybox"])):
        raise CannotJudge("it needs podman, runc and busybox")
    for folder in ("/run", "/dev/shm", "/var/lib/containers"):
        c.mount("--mkdir", "-t", "tmpfs", "tmpfs", folder)
    (is_open := threading.Event()).set()
    serve_busybox(is_open)
    use_store(c, "images")
    c.extra["h1"] = ["--volume-dir", c.root / "volumes"]
    c.up()
    script = "[ -e $VOLUME_DATA/ran ] && /bin/busybox sleep 60; : > $VOLUME_DATA/ran; exec /bin/busybox httpd -f -p $PORT"
    c.apply(c.store(image=f"{REGISTRY}/db:1", command=["/bin/busybox", "sh", "-c", script], stop_timeout="1s"), "--wait")
    until(lambda: c.ports("db"), 20, "an endpoint")

    c.stop("h1", how=signal.SIGKILL)
    c.teardown("h1")
    is_open.clear()
    if not CONTROL:
        use_store(c, "no-images")
    c.join_token("h1")
    c.start("h1")
    time.sleep(10)
    c.settle()
    c.apply(c.store())
    if not until(lambda: any(ask(port, "pid") for port in c.ports("db")), 60, step=1):
        return "after 60 s the new version still waits:\n" + c.cli("status", "db", check=False).text


main(case)
