"""RFG-3. A service sends each reply in pieces of 16 kB, 40 to 45 ms apart, which is as long as the client delays its acknowledgements.
The pauses are taken for the client's. Control: they last 70 ms."""

import http.client
import socket
import sys

from lib import CONTROL, figures, load, main, next_second, seen, serve, start, write

APP = """
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    def log_message(self, *_): pass
    def do_GET(self):
        self.send_response(200); self.send_header("Content-Length", 12 * 16000); self.end_headers()
        for _ in range(12): time.sleep(float(self.path[1:]) / 1000); self.wfile.write(bytes(16000))
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""


def case():
    start()
    address = serve("web", [sys.executable, write("app.py", APP)], "p99 under 400 ms at 10 rps")

    def get(i):
        link = http.client.HTTPConnection(*address, timeout=5)
        link.connect()
        link.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        link.request("GET", f"/{(70 if CONTROL else 40) + i % 10 / 2}")
        reply = link.getresponse()
        while reply.read1(1 << 16):
            link.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        link.close()

    since = next_second()
    client, told = seen(load(get, 10, 5)[0], 0.4), figures("web", since)
    return told["count"] - told["missed"] - told["unread"] <= client["count"] - client["missed"], f"the client has {client}, and Tailbound {told}"


main(case)
