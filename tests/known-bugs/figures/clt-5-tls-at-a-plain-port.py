"""One caller in twenty says https:// to a plain Node.js service, which answers 400 at once. Control: it sends bad HTTP, and gets the same 400."""

import contextlib
import socket
import ssl

from lib import CONTROL, CannotJudge, figures, load, main, next_second, seen, serve, start


def case():
    start()
    at = serve("web", ["node", "-e", "require('http').createServer((q, r) => r.end('ok')).listen(process.env.PORT)"], "p99 under 300 ms at 40 rps")
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="web").do_handshake()
    wrong = b"GET / HTTP/1.1\r\n\r\n" if CONTROL else sent.read()

    def call(i):
        with socket.create_connection(at) as link:
            link.sendall(b"GET / HTTP/1.1\r\nHost: web\r\n\r\n" if i % 20 else wrong)
            return link.recv(4096).startswith(b"HTTP/1.1 200" if i % 20 else b"HTTP/1.1 400")

    since = next_second()
    done, _ = load(call, 40, 10)
    if seen(done, 0.3)["missed"]:
        raise CannotJudge(seen(done, 0.3))
    told = figures("web", since)
    return told["missed"] == 0, f"every caller was answered in time. Tailbound: {told}"


main(case)
