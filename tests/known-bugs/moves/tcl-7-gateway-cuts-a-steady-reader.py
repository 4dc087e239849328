"""The gateway resets a client that reads a large answer steadily at 128 kbit/s. The control reads the same through a router."""

import socket
import time

from edge import GATEWAY, caller, gateway, get
from lib import CONTROL, main, until


def case(c):
    c.up()
    command = ["/bin/sh", "-c", "truncate -s 30M song; exec /usr/bin/python3 -m http.server $PORT"]
    c.apply(dict(name="web", command=command, ready=dict(http="/"), cpu=0.1, memory="128MiB", expose=dict(host="web.test")), "--wait")
    address = caller(c, "web") if CONTROL else gateway(c) or GATEWAY
    until(lambda: get(address)[0] == 200, 20, "an answer")
    link, got, began = socket.create_connection(address, 20), 0, time.time()
    link.sendall(b"GET /song HTTP/1.1\r\nHost: web.test\r\nConnection: close\r\n\r\n")
    try:
        while part := link.recv(1600):
            got += len(part)
            time.sleep(0.1 if time.time() - began < 90 else 0)
    except ConnectionResetError:
        return f"a client that read every 0.1 s was reset after {time.time() - began:.0f} s, with {got} bytes of 30 MiB"


main(case)
