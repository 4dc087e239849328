"""XU-11: a load test sends a dependency several times the rate that it promises.

`api` promises 60 requests a second, and counts the test's calls itself. Each request to `web` makes 5 calls, as
Tailbound has counted. `web` then gets a version with a `load_test`. `--control` makes one call for each request.
`--quota` has `api` answer 429 beyond twice its promise, as a rate limiter would.
"""

import sys
import time

from edge import get
from lib import CONTROL, CannotJudge, main, say, until
from shop import Traffic, link, service, start

CALLS = 1 if CONTROL else 5
API = """
const now = Math.floor(Date.now() / 1000), all = globalThis.all ??= {}, tests = globalThis.tests ??= {};
if (q.url == '/most') return r.end(String(Math.max(0, ...Object.values(tests))));
if (q.url == '/test') tests[now] = (tests[now] || 0) + 1;
if ((all[now] = (all[now] || 0) + 1) > %d) r.statusCode = 429;
""" % (120 if "--quota" in sys.argv else 10**6)
WEB = f"for (let i = 0; i < {CALLS}; i++) if (await call('API', q.url) != 200) r.statusCode = 500"


def case(c):
    api = service("api", API, promise="p99 under 500 ms at 60 rps")
    web = service("web", WEB, promise="p99 under 900 ms at 10 rps", calls=["api"])
    start(c, api, web)
    traffic = Traffic(8)
    say(until(lambda: (it := link(c, "web", "api")).get("calls_per_request") and it, 50, "the calls to be counted", step=1))
    began = time.time()
    done = c.apply(web | dict(env=dict(VERSION="2"), load_test=dict(http="/test")), "--wait", "--timeout", "55s", check=False)
    traffic.end()
    most = int(get(("127.0.0.1", c.ports("api")[0]), "/most")[1])
    say(done.returncode, done.text)
    say("the test's most calls to api in one second:", most, "; live requests sent and missed:", traffic.misses(0.9, began))
    say(c.cli("report", "--since", f"{round(time.time() - began)}s").text)
    if not most:
        raise CannotJudge("no test ran")
    if most > 1.5 * 60:
        return f"api promises 60 a second, and the test sent it {most} in one second; {traffic.misses(0.9, began)[1]} live requests missed"


main(case)
