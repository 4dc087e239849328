"""XU-6: a changed program is refused for the calls that the old program made.

Version 1 of `web` makes 20 calls to `api` for each request. Version 2 makes one, and promises 50 requests a second,
which `api` promises and has held. `--control` has version 1 make one call too.
"""

import os
import time

from lib import CONTROL, main, say, until
from shop import Traffic, link, service, start


def case(c):
    c.extra["h1"] = ["--cpus", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))]
    api = service("api", "burn(4)", promise="p99 under 500 ms at 60 rps", cpu=0.4)
    web = lambda calls, rate, **more: service(
        "web", f"for (let i = 0; i < {calls}; i++) await call('API')", promise=f"p99 under 2 s at {rate} rps", calls=["api"], **more
    )
    start(c, api, web(1 if CONTROL else 20, 3))
    traffic = Traffic(3)
    time.sleep(30)
    say(until(lambda: (it := link(c, "web", "api")).get("calls_per_request") and it, 40, "the calls to be counted", step=1))
    done = c.apply(web(1, 50, env=dict(VERSION="2")), check=False)
    traffic.end()
    say(done.returncode, done.text)
    if done.returncode and "out of reach" in done.text:
        return "a program that makes one call for each request was refused for its predecessor's twenty"


main(case)
