"""A client pipelines 16 GETs of about 400 bytes in one write to a Node.js server, which answers them one by one. The last 4 of each 16 get 500.
Control: the same GETs are 100 bytes each, so a write is under 2 kB. Needs node."""

import shutil
import socket
import time

from lib import CONTROL, figures, main, next_second, runs, serve, start, state, verdict, write

JS = """
let turn = Promise.resolve();
require('http').createServer((req, res) => {
  turn = turn.then(() => new Promise(done => setTimeout(() => { res.statusCode = req.url == '/bad' ? 500 : 200; res.end('ok'); done(); }, 1)));
}).listen(process.env.PORT);
"""


def case():
    start()
    host, port = serve("web", [shutil.which("node"), write("web.js", JS)], "p99 under 200 ms at 20 rps")
    cookie = "c" * (50 if CONTROL else 350)
    batch = "".join("GET /%s HTTP/1.1\r\nHost: web\r\nCookie: %s\r\n\r\n" % ("bad" if i >= 12 else "good", cookie) for i in range(16)).encode()
    s, total, bad, states = socket.create_connection((host, port)), 0, 0, []
    since = next_second()
    for n in range(150):
        s.sendall(batch)
        got = b""
        while got.count(b"\r\n\r\nok") < 16:
            got += s.recv(65536)
        total += 16
        bad += got.count(b"HTTP/1.1 500")
        time.sleep(0.18)
        if n % 5 == 4:
            states.append(state("web"))
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    return (told["count"], told["errors"]) == (total, bad), "client %d requests, %d failed; Tailbound %d, %d failed, at coverage %s" % (
        total,
        bad,
        told["count"],
        told["errors"],
        told["coverage"],
    )


main(case)
