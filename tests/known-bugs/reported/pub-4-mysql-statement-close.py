"""A MySQL server answers every query within milliseconds, against a target of 200 ms. Its clients keep 12 connections, and run each query as
Go's database/sql and PHP's PDO do: prepare, execute, close the statement. The protocol has no reply to the last.
Control: the statements are left open. The server is a stand-in; with the argument `mariadb` it is the `mariadbd` on PATH."""

import queue
import shutil
import socket
import struct
import time

from lib import ARGS, CONTROL, PYTHON, CannotJudge, api, batch_neighbour, cluster, main, measure, must, say, serve

STAND_IN = r"""
import os, socketserver
class H(socketserver.StreamRequestHandler):
    def handle(self):
        def send(number, body): self.wfile.write(len(body).to_bytes(3, "little") + bytes([number]) + body)
        send(0, b"\n8.0.0\0" + bytes(60))
        while len(head := self.rfile.read(4)) == 4:
            body = self.rfile.read(int.from_bytes(head[:3], "little"))
            if head[3] == 0 and body[0] == 0x19: continue
            send(head[3] + 1, b"\0\1\0\0\0" + bytes(7))
socketserver.ThreadingTCPServer.daemon_threads = True
socketserver.ThreadingTCPServer(("127.0.0.1", int(os.environ["PORT"])), H).serve_forever()
"""


class Session:
    def __init__(self, address):
        self.link = socket.create_connection(address, 5)
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.link.makefile("rb")
        self.receive()
        self.ask(struct.pack("<IIB23x", 0x8201, 1 << 24, 33) + b"shop\0\0", 1)

    def send(self, body, number=0):
        self.link.sendall(len(body).to_bytes(3, "little") + bytes([number]) + body)

    def receive(self):
        return self.file.read(int.from_bytes(self.file.read(4)[:3], "little"))

    def ask(self, *message):
        self.send(*message)
        reply = self.receive()
        if reply[0] != 0:
            raise CannotJudge("the server said %r" % reply)
        return reply


def case():
    command = [PYTHON, "-c", STAND_IN]
    if ARGS == ["mariadb"]:
        if not shutil.which("mariadbd"):
            raise CannotJudge("mariadbd is not on PATH")
        command = [
            shutil.which("mariadbd"),
            "--no-defaults",
            "--skip-grant-tables",
            "--skip-name-resolve",
            "--datadir=${VOLUME_DATA}",
            "--socket=s",
            "--port=${PORT}",
        ]
    cluster()
    address = serve("orders", command, promise="p99 under 200 ms at 20 rps", volumes=["data"])
    batch_neighbour()
    pool = queue.Queue()
    for _ in range(12):
        pool.put(Session(address))
    time.sleep(3)

    def query(number):
        began, session = time.time(), pool.get()
        statement = session.ask(b"\x16DO 1")[1:5]
        session.ask(b"\x17" + statement + b"\0\1\0\0\0")
        if not CONTROL:
            session.send(b"\x19" + statement)
        pool.put(session)
        return "in time" if time.time() - began < 0.2 else "late"

    clients, told = measure("orders", query, 20, 30)
    time.sleep(5)
    say(must("why", "orders"), must("why", "crunch"))
    if clients.get("in time", 0) < 597:
        raise CannotJudge("the machine is too busy")
    blamed = sum(told["states"].get(word, 0) for word in ("at_risk", "broken"))
    errors = sum(window["errors"] for window in api("/v1/jobs/orders/latency?from=%d&step=120" % (time.time() - 110))["windows"])
    throttled = "orders's" in must("why", "crunch")
    return (
        blamed > 3 or throttled or errors > 0,
        "every query was answered in time; Tailbound had the promise at risk or broken for %d s, has %d failed requests, and %s batch work"
        % (blamed, errors, "throttled" if throttled else "did not throttle"),
    )


main(case)
