"""An image registry whose pulls can be held up, and an image store for h1 that trusts it."""

import hashlib
import http.server
import io
import json
import re
import shutil
import subprocess
import tarfile
import threading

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
