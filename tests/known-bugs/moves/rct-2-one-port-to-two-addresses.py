"""A client keeps a connection to one address of a host, and calls another address from the same port. The kept connection then goes
uncounted at full coverage. Control: the second call uses another port."""

import socket
import time

from lib import CONTROL, CannotJudge, main

PORT = 9000


def dial(source: int, address: str) -> socket.socket:
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    client.bind(("127.0.0.1", source))
    client.connect((address, PORT))
    return client


def ping(client: socket.socket) -> None:
    client.sendall(b"*1\r\n$4\r\nPING\r\n")
    client.recv(99)


def case(c):
    c.up()
    web = dict(name="web", command=["redis-server", "--port", str(PORT)], ports=dict(a=PORT), ready=dict(tcp=True, port="a"))
    c.apply(web | dict(promise="p99 under 500 ms at 20 rps", cpu=0.2, memory="256MiB"), "--wait")
    kept = dial(11000, "127.0.0.1")
    with dial(11000 + CONTROL, "127.0.0.2") as other:
        ping(other)
    since = int(time.time()) + 2
    while time.time() < since + 12:
        ping(kept)
        time.sleep(0.05)
    windows = c.get(f"/v1/jobs/web/latency?from={since}&to={since + 6}&step=1")["windows"]
    if not (whole := [window for window in windows if window["coverage"] == 1]):
        raise CannotJudge("no second is covered")
    if blind := [window for window in whole if not window["count"]]:
        return f"{len(blind)} seconds of about 20 requests show none, at a coverage of 1"


main(case)
