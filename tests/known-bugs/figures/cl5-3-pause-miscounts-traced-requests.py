"""CL5-3. Every request has a span, and the agent is paused six times, for 1.5 to 4.5 s. Seconds with a coverage of 1 have too few requests or too many.
Control: no pause. Needs Node.js, and NODE_PATH naming a node_modules, readable by all, with @opentelemetry/auto-instrumentations-node (seen with 0.81.2)."""

import threading
import time
import urllib.request
from collections import Counter

from lib import CONTROL, api, main, next_second, pause_agent, serve, start, traced_node

APP = "require('http').createServer((q, r) => r.end('ok')).listen(process.env.PORT);"
RATE, SECONDS = 50, 62


def case():
    command, env = traced_node(APP)
    start()
    address = serve("web", command, "p99 under 300 ms at 50 rps", env=env)
    sent, first = Counter(), next_second() + 1

    def client():
        for i in range(RATE * SECONDS):
            time.sleep(max(0, first + i // RATE + 0.05 + 0.85 * (i % RATE) / RATE - time.time()))
            urllib.request.urlopen("http://%s:%d/" % address, timeout=20).read()
            sent[int(time.time())] += 1

    (thread := threading.Thread(target=client)).start()
    time.sleep(5)
    for seconds in 1.5, 2.5, 3.5, 4.5, 2.5, 4.5:
        next_second()
        (time.sleep if CONTROL else pause_agent)(seconds)
        time.sleep(5)
    thread.join()
    time.sleep(6)
    path = f"/v1/jobs/web/latency?from={first + 2}&to={first + SECONDS}&step=1"
    wrong = [
        f"{told['count']} of {sent[told['start']]}"
        for told, spans in zip(api(path)["windows"], api(path + "&source=spans")["windows"])
        if told["coverage"] == 1 and min(abs(told["count"] - sent[told["start"]]), abs(told["count"] - spans["count"])) > 2
    ]
    return not wrong, f"wrong seconds at a coverage of 1: {wrong}"


main(case)
