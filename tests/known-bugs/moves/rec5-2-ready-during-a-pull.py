"""A host returns without its replica and its image. During the pull the replica counts as ready, and a server that restarts lists its address.
Control: the host has kept the image, and the program is slow to listen."""

import hashlib
import http.server
import io
import json
import re
import shutil
import signal
import subprocess
import tarfile
import threading
import time

from lib import CONTROL, CannotJudge, ask, main, until

REGISTRY = "127.0.0.1:5000"


def serve_busybox(is_open):
    """A registry of one image, whose layer comes only while `is_open` is set."""
    program, layer, blobs = shutil.which("busybox"), io.BytesIO(), {}
    with tarfile.open(fileobj=layer, mode="w", dereference=True) as tar:
        tar.add(program, "bin/busybox")
        for path in re.findall(r"(/\S+) \(0x", subprocess.run(["ldd", program], capture_output=True, text=True, check=False).stdout):
            tar.add(path, path[1:])

    def add(kind, data):
        blobs[digest := "sha256:" + hashlib.sha256(data).hexdigest()] = data
        return dict(mediaType=f"application/vnd.oci.image.{kind}", digest=digest, size=len(data))

    files = add("layer.v1.tar", layer.getvalue())
    config = add("config.v1+json", json.dumps(dict(architecture="amd64", os="linux", rootfs=dict(type="layers", diff_ids=[files["digest"]]))).encode())
    manifest = json.dumps(dict(schemaVersion=2, config=config, layers=[files])).encode()

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            if (name := self.path.split("/")[-1]) == files["digest"]:
                is_open.wait()
            self.send_response(200)
            self.send_header("Content-Type", "application/vnd.oci.image.manifest.v1+json")
            self.end_headers()
            self.wfile.write(blobs.get(name, manifest))

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 5000), Handler).serve_forever, daemon=True).start()


def use_store(c, name):
    (storage := c.root / f"{name}.conf").write_text(f'[storage]\ndriver = "vfs"\ngraphroot = "{c.root}/{name}/graph"\nrunroot = "{c.root}/{name}/run"\n')
    (registries := c.root / "registries.conf").write_text(f'[[registry]]\nlocation = "{REGISTRY}"\ninsecure = true\n')
    c.envs["h1"] = dict(CONTAINERS_STORAGE_CONF=str(storage), CONTAINERS_REGISTRIES_CONF=str(registries))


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
