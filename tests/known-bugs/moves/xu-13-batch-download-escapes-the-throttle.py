"""XU-13: a batch job's `fetch` keeps its whole disk and network rate during a breach.

The job's input comes from a local server at 10 MB/s, and is written to the disk. A service on the host then turns late.
`--control` has the task download the same file itself, with curl.
"""

import hashlib
import http.server
import threading
import time

from edge import GATEWAY, get
from lib import CONTROL, CannotJudge, main, say, until
from shop import Traffic, service, start

PIECE, PIECES, sent = bytes(100_000), 5000, [0]


class Source(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(PIECE) * PIECES))
        self.end_headers()
        try:
            for _ in range(PIECES):
                self.wfile.write(PIECE)
                sent[0] += len(PIECE)
                time.sleep(0.01)
        except OSError:
            pass

    def log_message(self, *_):
        pass


def rate(seconds):
    before = sent[0]
    time.sleep(seconds)
    return (sent[0] - before) / seconds / 1e6


def case(c):
    c.extra["h1"] = ["--metrics-listen", "127.0.3.1:7409"]
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8099), Source).serve_forever, daemon=True).start()
    start(c, service("web", "if (q.url == '/slow') globalThis.slow = true; if (globalThis.slow) await sleep(300)", promise="p99 under 200 ms at 50 rps"))
    traffic, url, digest = Traffic(40), "http://127.0.0.1:8099/input.bin", hashlib.sha256()
    for _ in range(PIECES):
        digest.update(PIECE)
    c.apply(dict(name="crunch", tasks=1, cpu=0.1, memory="32MiB", command=["/bin/sh", "-c", "while :; do :; done"]))
    own = dict(command=["curl", "-so", "input.bin", url]) if CONTROL else dict(command=["wc", "input.bin"], fetch=[dict(url=url, sha256=digest.hexdigest())])
    c.apply(dict(name="etl", tasks=1, cpu=0.1, memory="256MiB") | own)
    until(lambda: sent[0], 40, "the download")
    time.sleep(3)
    before = rate(5)
    get(GATEWAY, "/slow")
    time.sleep(8)
    during, metrics = rate(15), get(("127.0.3.1", 7409), "/metrics")[1]
    say(f"MB/s before the breach: {before:.1f}; from 8 to 23 s into it: {during:.1f}")
    say(c.cli("events", "--job", "web").text.splitlines()[-4:], c.cli("why", "etl").text)
    traffic.end()
    if "tailbound_agent_throttle 2" not in metrics or before < 5:
        raise CannotJudge("the floor was not on, or the download was slow from the start")
    if during > 0.6 * before:
        return f"under the floor, the batch job's download kept {during / before:.0%} of its {before:.1f} MB/s"


main(case)
