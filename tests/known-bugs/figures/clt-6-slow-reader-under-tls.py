"""One request in ten to a traced HTTPS service is a download of 20 MB, from memory, that its client reads in 2 s. Control: plain HTTP."""

import http.client
import ssl
import subprocess
import sys
import time

from lib import CONTROL, TRACER, CannotJudge, figures, load, main, next_second, seen, serve, start, write

APP = """
import http.server, os, ssl
BIG = bytes(20_000_000)
class Handler(http.server.BaseHTTPRequestHandler):
    disable_nagle_algorithm = True
    def log_message(self, *_): pass
    def do_GET(self):
        with span("GET"):
            body = BIG if self.path == "/big" else b"ok"
            self.send_response(200); self.send_header("Content-Length", len(body)); self.end_headers(); self.wfile.write(body)
server = http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler)
if pem := os.environ["PEM"]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); context.load_cert_chain(pem)
    server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
server.serve_forever()
"""


def case():
    start()
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout - -subj /CN=web -days 1"
    pem = write("web.pem", subprocess.run(make.split(), capture_output=True, text=True, check=True).stdout)
    at = serve("web", [sys.executable, write("app.py", TRACER + APP)], "p99 under 500 ms at 10 rps", env=dict(PEM="" if CONTROL else pem))
    context = ssl._create_unverified_context()

    def get(i):
        link = http.client.HTTPConnection(*at, timeout=20) if CONTROL else http.client.HTTPSConnection(*at, timeout=20, context=context)
        link.request("GET", "/ok" if i % 10 else "/big")
        answer = link.getresponse()
        while answer.read(200_000):
            time.sleep(0.02)
        link.close()

    load(lambda _: get(1), 10, 3)
    since = next_second()
    client = seen(load(get, 10, 10)[0], 0.5)
    if client["errors"] or client["missed"] != 10:
        raise CannotJudge(client)
    told = figures("web", since)
    return told["missed"] <= 2, f"90 quick requests and 10 slow readers. Tailbound: {told}"


main(case)
