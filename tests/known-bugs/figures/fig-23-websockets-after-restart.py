"""A service holds 20 websockets, on which each client sends a message every second that needs no answer. No new connection comes. The agent is restarted in order.
Control: no restart. Needs node."""

import os
import shutil
import socket
import time

from lib import CONTROL, figures, load, main, next_second, restart_agent, runs, serve, start

JS = """require('http').createServer((q, r) => r.end()).on('upgrade', (q, s) => {
  const accept = require('crypto').createHash('sha1').update(q.headers['sec-websocket-key'] + '258EAFA5-E914-47DA-95CA-C5AB0DC85B11').digest('base64');
  s.write(`HTTP/1.1 101 Switching Protocols\\r\\nUpgrade: websocket\\r\\nConnection: Upgrade\\r\\nSec-WebSocket-Accept: ${accept}\\r\\n\\r\\n`); s.resume(); s.on('error', () => {});
}).listen(process.env.PORT)"""


def case():
    start()
    web = serve("web", [shutil.which("node"), "-e", JS], "p99 under 100 ms at 10 rps")
    socks = [socket.create_connection(web) for _ in range(20)]
    for s in socks:
        s.sendall(
            b"GET / HTTP/1.1\r\nHost: web\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"
        )
        s.recv(999)
    time.sleep(3)
    if not CONTROL:
        restart_agent()
    time.sleep(4)
    since = next_second()
    _, states = load(lambda i: socks[i % 20].sendall(b"\x81\x8a" + os.urandom(14)), 20, 30, "web")
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states))
    return told["count"] == 0 and "broken" not in states, "no request was made; Tailbound has %d, %d failed; states: %s" % (
        told["count"],
        told["errors"],
        runs(states),
    )


main(case)
