"""XV-7. A client sends a gateway two HTTP/2 requests a second with `Content-Type: application/grpc`, for a job whose protocol is `http`.

The service is healthy, and speaks only HTTP/1.1. Right: those requests reach it in HTTP/1.1 or are refused as the client's mistake,
and the promise stays kept. Control: the type is `application/json`. Needs node, and curl with HTTP/2.
"""

import subprocess
import time

from edge import GATEWAY
from lib import CONTROL, CannotJudge, main, say
from traffic import Traffic, serve, web


def case(c):
    serve(c, web("q.resume(); r.end('ok')", replicas=2, spread="host", promise="p99 under 500 ms at 100 rps"))
    traffic = Traffic(40)
    time.sleep(10)
    kind = "application/json" if CONTROL else "application/grpc"
    for _ in range(60):
        words = ["curl", "-si", "-m", "5", "--noproxy", "*", "--http2-prior-knowledge", "-H", "Host: web.test", "-H", "Content-Type: " + kind, "-d", "x"]
        last = subprocess.run([*words, "http://%s:%d/" % GATEWAY], capture_output=True, text=True).stdout
        time.sleep(0.5)
    state = c.get("/v1/jobs/web")["promise_state"]
    traffic.end()
    report = c.cli("report", "web", "--since", "25s", check=False).text
    say(f"other clients' requests, late and failed: {traffic.counts()}; the promise is {state}\n{last}\n{report}")
    if not last:
        raise CannotJudge("curl got no answer")
    if "missed" in report.splitlines()[3].split() or state == "broken":
        return f"the healthy service is {state}, and its report is above"


main(case)
