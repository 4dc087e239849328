"""Adds gateways, a small HTTP service and a steady client to lib.py."""

import http.client
import threading
import time

import lib

# /fail answers 500, /late takes 0.5 s, and /work takes 20 ms, one at a time. It calls each job in CALLS, and fails unless the answer is `ok`.
SERVICE = r"""
import http.client, os, socket, threading, time
worker = threading.Lock()
def call(name):
    link = http.client.HTTPConnection(os.environ["ADDRESS_" + name.upper()], timeout=10)
    try:
        link.request("POST", "/")
        return link.getresponse().read() == b"ok"
    except (OSError, http.client.HTTPException): return False
    finally: link.close()
def talk(link):
    with link:
        try:
            while request := link.recv(8192):
                path, good = request.split()[1], True
                if path == b"/late": time.sleep(0.5)
                if path == b"/work":
                    with worker: time.sleep(0.02)
                if path != b"/ready": good = all([call(name) for name in os.environ.get("CALLS", "").split()])
                body = os.environ.get("ANSWER", "ok").encode() if good else b"no"
                link.sendall(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (200 if good and path != b"/fail" else 500, len(body), body))
        except OSError: pass
server = socket.create_server(("0.0.0.0", int(os.environ["PORT"])), backlog=1024)
while True: threading.Thread(target=talk, args=(server.accept()[0],), daemon=True).start()
"""


class Cluster(lib.Cluster):
    def flags(self, name):
        if name[0] != "g":
            return super().flags(name)
        relays = ",".join(f"{self.ip(r)}:7404" for r in self.relays)
        return ["--name", name, "--data-dir", self.data(name), "--relays", relays, "--http", f"{self.ip(name)}:8080", "--https", f"{self.ip(name)}:8443"]

    def gateway(self, name="g1"):
        self.join_token(name)
        self.start(name)

    def service(self, name, **fields):
        (self.root / "service.py").write_text(SERVICE)
        return (
            dict(
                name=name,
                command=["/usr/bin/python3", "-SE", str(self.root / "service.py")],
                cpu=0.1,
                memory="64MiB",
                ready=dict(http="/ready"),
                protocol="http",
            )
            | fields
        )

    def request(self, host, path="/", gateway="g1", timeout=5, address=None):
        """The status, or the name of the error."""
        link = http.client.HTTPConnection(*(address or (self.ip(gateway), 8080)), timeout=timeout)
        try:
            link.request("POST", path, headers={"Host": host})
            reply = link.getresponse()
            reply.read()
            return "refused" if reply.getheader("Retry-After") else reply.status
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__
        finally:
            link.close()


class Load:
    """Sends `rate` requests a second, whatever the answers. `record` has each one's start, end and result."""

    def __init__(self, rate, send):
        self.rate, self.send, self.record, self.on = rate, send, [], True
        threading.Thread(target=self.loop, daemon=True).start()

    def one(self):
        start = time.time()
        got = self.send()
        self.record.append((start, time.time(), got))

    def loop(self):
        due = time.time()
        while self.on:
            due = max(due + 1 / self.rate, time.time() - 0.05)
            time.sleep(max(0, due - time.time()))
            threading.Thread(target=self.one, daemon=True).start()

    def between(self, start, end):
        return [r for r in self.record if start <= r[0] and r[1] < end]


def main(case, limit=400):
    lib.main(case, limit, Cluster)
