"""A host returns without its replica and its image. During the pull the replica counts as ready, and a server that restarts lists its address.
Control: the host has kept the image, and the program is slow to listen."""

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
    port = until(lambda: c.ports("db"), 20, "an endpoint")[0]

    c.stop("h1", how=signal.SIGKILL)
    c.teardown("h1")
    is_open.clear()
    if not CONTROL:
        use_store(c, "no-images")
    c.join_token("h1")
    c.start("h1")
    time.sleep(10)
    c.settle()
    ready = c.get("/v1/jobs/db")["ready"]
    c.stop("s1")
    c.start("s1")
    c.settle()
    time.sleep(3)
    listed = c.ports("db")
    if ask(port, "GET / HTTP/1.0\r\n\r\n") is not None:
        raise CannotJudge("the replica is up")
    if ready or listed:
        return f"nothing listens on port {port}, but {ready} of 1 counts as ready, and a restarted server lists {listed}"


main(case)
