"""The servers are stopped, as for an upgrade, just after a second replica has become ready. Its agent is then
away for 8 s, and the servers return. The job is scaled back, as the end of a drain or rollout would. No other release is needed. Control: the replica starts 6 s earlier."""

import collections
import threading
import time
import urllib.request

from lib import CONTROL, CannotJudge, main, say, until

WEB = r"""
import http.server, os
class H(http.server.BaseHTTPRequestHandler):
    def do_GET(s): s.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
http.server.ThreadingHTTPServer(("", int(os.environ["PORT"])), H).serve_forever()
"""


def case(c):
    c.up(servers=3, hosts=2)
    c.apply(c.store("web", volumes=[], command=["/usr/bin/python3", "-c", WEB], promise="p99 under 900 ms at 20 rps"), "--wait")
    ports, sent, first = c.ports("web"), collections.Counter(), c.tasks("web")[0]["host"]

    def load():
        while True:
            for port in ports:
                try:
                    urllib.request.urlopen(f"http://127.0.0.1:{port}/", timeout=2).read()
                    sent[int(time.time())] += 1
                except OSError:
                    pass
            time.sleep(0.1)

    threading.Thread(target=load, daemon=True).start()
    time.sleep(8)
    c.cli("scale", "web", 2)
    until(lambda: len(c.ports("web")) == 2, 20, "the second replica")
    ports[:] = c.ports("web")
    time.sleep(6 * CONTROL)
    if len({t["host"] for t in c.tasks("web")}) != 2:
        raise CannotJudge("not spread")
    second = next(h for h in c.hosts if h != first)
    [c.stop(s) for s in c.servers]
    time.sleep(6)
    c.stop(second)
    gone = int(time.time()) + 1
    time.sleep(8)
    c.start(second)
    time.sleep(5)
    [c.start(s) for s in c.servers]
    c.settle()
    time.sleep(6)
    ports[:] = []
    c.cli("scale", "web", 1, "--wait")
    time.sleep(15)
    wrong = []
    for s in c.servers:
        windows = c.get(f"/v1/jobs/web/latency?from={gone}&to={gone + 6}&step=1", via=s, timeout=15).get("windows", [])
        say(s, "(counted, answered, coverage):", [(w["count"], sent[w["start"]], w["coverage"]) for w in windows])
        if any(w["coverage"] == 1 and w["count"] < sent[w["start"]] - 4 for w in windows):
            wrong.append(s)
    if wrong:
        return f"{wrong} gives a coverage of 1 for seconds that lack half of their requests"


main(case)
