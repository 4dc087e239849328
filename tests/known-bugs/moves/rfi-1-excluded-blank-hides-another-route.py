"""With `/jobs/:id` excluded, every request for `/jobs/search` fails, and none counts. `--control`: another path is excluded."""

import time

from lib import CONTROL, main
from traffic import Traffic, serve, web


def case(c):
    serve(c, web("r.statusCode = q.url == '/' ? 200 : 500; r.end()", spans=dict(exclude=["/polls/:id" if CONTROL else "/jobs/:id"])), hosts=1)
    began, traffic = int(time.time()), Traffic(20, lambda n: "/" if n % 4 else "/jobs/search")
    time.sleep(10)
    traffic.end()
    time.sleep(6)
    windows = c.get(f"/v1/jobs/web/latency?from={began}&to={began + 12}&step=1")["windows"]
    if not any(window["errors"] for window in windows):
        return f"{traffic.counts()[2]} requests failed, and none of the {sum(window['count'] for window in windows)} that were counted"


main(case)
