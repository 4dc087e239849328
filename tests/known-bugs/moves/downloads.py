"""Shared by these cases: a promised service that can turn late, a local image registry, and a small disk."""

import gzip
import hashlib
import http.client
import http.server
import io
import json
import os
import subprocess
import tarfile
import threading
import time

from lib import until

WEB = r"""
import http.server, os, time
slow = False
class H(http.server.BaseHTTPRequestHandler):
    protocol_version, wbufsize = "HTTP/1.1", -1
    def do_GET(self):
        global slow
        slow, status = slow or self.path == "/slow", 200
        if slow: time.sleep(0.3)
        if self.path == "/order":
            try:
                with open(os.environ["VOLUME_DATA"] + "/orders", "ab") as f: f.write(bytes(8192))
            except OSError as error: status = 507; print(error, flush=True)
        self.send_response(status); self.send_header("Content-Length", "0"); self.end_headers()
    def log_message(self, *_): pass
http.server.ThreadingHTTPServer(("0.0.0.0", int(os.environ["PORT"])), H).serve_forever()
"""
METRICS = ("127.0.3.1", 7409)


def get(address, path):
    link = http.client.HTTPConnection(*address, timeout=5)
    try:
        link.request("GET", path)
        reply = link.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        link.close()


def web_job(name="web", **fields):
    return (
        dict(name=name, command=["/usr/bin/python3", "-c", WEB], ready=dict(tcp=True), promise="p99 under 200 ms at 50 rps", cpu=0.2, memory="128MiB") | fields
    )


class Web:
    """Starts the cluster and the service, and sends it 30 requests a second."""

    def __init__(self, c, path="/", **fields):
        c.extra["h1"] = [*c.extra.get("h1", []), "--metrics-listen", "%s:%d" % METRICS]
        c.up()
        c.apply(web_job(**fields))
        self.address, self.statuses = ("127.0.0.1", until(lambda: c.ports("web"), 30, "an endpoint")[0]), []
        threading.Thread(target=self.send, args=[path], daemon=True).start()

    def send(self, path):
        while True:
            threading.Thread(target=lambda: self.statuses.append((time.time(), get(self.address, path)[0])), daemon=True).start()
            time.sleep(1 / 30)

    def turn_late(self):
        get(self.address, "/slow")

    def at_floor(self):
        return "tailbound_agent_throttle 2" in get(METRICS, "/metrics")[1]


def rate(count, seconds):
    """In MB a second."""
    before, start = count(), time.time()
    time.sleep(seconds)
    return (count() - before) / (time.time() - start) / 1e6


def small_disk(c, total_mib, free_mib):
    """An ext4 disk for the task folder and the volumes, most of which is taken already."""
    file, disk = c.root / "disk.img", c.root / "disk"
    disk.mkdir()
    with open(file, "wb") as f:
        f.truncate(total_mib << 20)
    subprocess.run(["mkfs.ext4", "-q", "-m0", "-N100000", "-O", "^has_journal", file], check=True)
    c.mount("-o", "loop,noinit_itable", file, disk)
    subprocess.run(["fallocate", "-l", str((free(disk) - free_mib) << 20), disk / "ballast"], check=True)
    c.task_dirs["h1"], c.dirs["h1"], c.extra["h1"] = disk / "tasks", c.root / "h1", ["--volume-dir", disk / "vols"]
    return disk


def free(disk):
    facts = os.statvfs(disk)
    return facts.f_bavail * facts.f_frsize >> 20


class Source:
    """Serves images and plain files on loopback, at a steady rate."""

    ADDRESS = "127.0.0.1:5000"

    def __init__(self, mb_per_second):
        self.files, self.sent, source = {"/v2/": (b"{}", "application/json")}, 0, self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                if self.path not in source.files:
                    return self.send_error(404)
                body, kind = source.files[self.path]
                self.send_response(200)
                self.send_header("Content-Type", kind)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                step, body = mb_per_second * 10_000, memoryview(body)
                try:
                    for at in range(0, len(body), step):
                        source.sent += self.wfile.write(body[at : at + step])
                        time.sleep(0.01)
                except OSError:
                    pass

            def log_message(self, *_):
                pass

        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 5000), Handler).serve_forever, daemon=True).start()

    def file(self, name, body):
        self.files[f"/{name}"] = body, "application/octet-stream"
        return dict(url=f"http://{self.ADDRESS}/{name}", sha256=hashlib.sha256(body).hexdigest())

    def image(self, tag, megabytes, level=0, files=0):
        """An image with `true`, `sleep`, so much data and so many empty files. With a `level`, its layer is compressed."""
        digest, packed = lambda data: "sha256:" + hashlib.sha256(data).hexdigest(), io.BytesIO()
        libraries = [w for w in subprocess.check_output(["ldd", "/bin/sleep"], text=True).split() if w.startswith("/")]
        with tarfile.open(fileobj=packed, mode="w", dereference=True) as tar:
            for path in ["/bin/true", "/bin/sleep", *libraries]:
                tar.add(path)
            (info := tarfile.TarInfo(f"model-{tag}")).size = megabytes << 20
            tar.addfile(info, io.BytesIO(b"x" * info.size))
            for i in range(files):
                tar.addfile(tarfile.TarInfo(f"packages/{i // 100}/{i}.py"))
        layer = gzip.compress(packed.getbuffer(), level)
        machine = dict(x86_64="amd64", aarch64="arm64")[os.uname().machine]
        config = json.dumps(dict(architecture=machine, os="linux", config={}, rootfs=dict(type="layers", diff_ids=[digest(packed.getbuffer())]))).encode()

        def blob(data, kind):
            self.files[f"/v2/etl/blobs/{(name := digest(data))}"] = data, "application/octet-stream"
            return dict(mediaType=f"application/vnd.oci.image.{kind}", digest=name, size=len(data))

        kind = "application/vnd.oci.image.manifest.v1+json"
        manifest = dict(schemaVersion=2, mediaType=kind, config=blob(config, "config.v1+json"), layers=[blob(layer, "layer.v1.tar+gzip")])
        self.files[f"/v2/etl/manifests/{tag}"] = json.dumps(manifest).encode(), kind
        return f"{self.ADDRESS}/etl:{tag}"


def own_podman(c, folder):
    """Gives the agent's podman a store of its own in `folder`, as /var/lib/containers and /var/tmp lie beside the task folder."""
    (folder / "podman-tmp").mkdir()
    files = dict(
        CONTAINERS_STORAGE_CONF=f'[storage]\ndriver="overlay"\ngraphroot="{folder}/store"\nrunroot="{c.root}/run"\n',
        CONTAINERS_REGISTRIES_CONF=f'[[registry]]\nlocation="{Source.ADDRESS}"\ninsecure=true\n',
        CONTAINERS_CONF=f'[engine]\ntmp_dir="{c.root}/libpod"\nimage_copy_tmp_dir="{folder}/podman-tmp"\nlock_type="file"\ncgroup_manager="cgroupfs"\nevents_logger="none"\n',
    )
    for name, text in files.items():
        (c.root / name).write_text(text)
    env = c.envs["h1"] = {name: str(c.root / name) for name in files}
    if os.path.isdir("/var/lib/containers"):
        c.mount("-t", "tmpfs", "tmpfs", "/var/lib/containers")
    run, close = c.run, c.close
    c.run = lambda *words, **how: run(*words, **(how | dict(env=env) if words[0] == "agent-teardown" else how))

    def close_gently():
        """Stopping the agent with SIGTERM also ends a pull that is under way."""
        if "h1" in c.running:
            c.stop("h1")
        c.teardown("h1")
        subprocess.run(["umount", "--lazy", folder / "store/overlay"], capture_output=True, check=False)
        close()

    c.close = close_gently
