"""XS-5. Of the hosts that call a service, only eight ever have their calls carried down the chain.

Twelve real agents each run one promised service. Each gets its promised 10 requests a second, and calls `auth` once for each.
`auth` promises 100, so every caller must be told `over_promise`. `--control` has eight callers, and `auth` promises 60.
"""

import collections
import contextlib
import http.client
import random
import time

from cell import CONTROL, CannotJudge, background, main, option, say, until

CALLERS, PROMISED = (8, 60) if CONTROL else (12, 100)
WEB = """
import http.client, http.server, os
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if "ADDRESS_AUTH" in os.environ:
            link = http.client.HTTPConnection(os.environ["ADDRESS_AUTH"]); link.request("GET", "/"); link.getresponse().read(); link.close()
        self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
    def log_message(*_): pass
http.server.ThreadingHTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
"""


def send(port, answered):
    due = time.time() + random.random() / 10
    while True:
        time.sleep(max(0, (due := due + 0.1) - time.time()))
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as link:
            link.request("GET", "/")
            answered[link.getresponse().status] += 1


def case(c):
    c.up(servers=1, relays=1)
    for n in range(CALLERS + 1):
        c.add(f"h{n + 1}")
    c.settle()
    web = dict(command=["/usr/bin/python3", "-c", WEB], ready=dict(tcp=True), protocol="http", cpu=0.3, memory="128MiB")
    c.put("auth", web | dict(promise=f"p99 under 500 ms at {PROMISED} rps", require=dict(host=f"h{CALLERS + 1}")))
    until(lambda: c.get("/v1/jobs/auth/endpoints").get("endpoints"), 30, "auth")
    names, answered = [f"caller-{n + 1}" for n in range(CALLERS)], collections.Counter()
    for n, name in enumerate(names):
        c.put(name, web | dict(promise="p99 under 500 ms at 10 rps", calls=["auth"], require=dict(host=f"h{n + 1}")))
    for name in names:
        endpoint = until(lambda: c.get(f"/v1/jobs/{name}/endpoints").get("endpoints"), 30, name)[0]
        background(lambda port=endpoint.get("port") or int(endpoint["address"].rsplit(":", 1)[1]): send(port, answered))

    jobs = lambda: [c.get(f"/v1/jobs/{name}") for name in names]
    is_right = until(lambda: all(job["calls"][0]["verdict"] == "over_promise" for job in jobs()), option("--wait", 80), step=2)
    now = int(time.time())
    rate = sum(w["count"] for w in c.windows("auth", now - 15, now - 5)) / 10
    say(f"auth promises {PROMISED} and gets {rate:.0f} a second; the callers answered {dict(answered)}")
    for job in (found := jobs()):
        say(f"{job['name']} is {job['promise_state']}; {job['calls'][0]['verdict']}: {job['calls'][0]['message']}")
    if not is_right and (rate < 9.5 * CALLERS or not any(job["calls"][0]["rate"] for job in found)):
        raise CannotJudge("the traffic was not steady")
    verdicts = dict(collections.Counter(job["calls"][0]["verdict"] for job in found))
    return not is_right and f"the callers ask {10 * CALLERS} of a promise of {PROMISED}, and their verdicts are {verdicts}"


main(case)
