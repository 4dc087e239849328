"""XL-12: after it refuses a POST, a gateway closes the connection without `Connection: close`, so the client's next request fails.

`shop` is in a surge. One keep-alive client, as a load balancer is, posts 20 kB to `shop` and then to `calm`, which is far within its rate.
--control sends `shop` no body.
"""

import collections
import http.client
import threading
import time

from lib import CONTROL, CannotJudge
from proxies import main, play

BODY = b"x" * 20_000


def case(c):
    c.up()
    gateway = c.gateway("g1")
    c.sleeper(promise="p99 under 200 ms at 100 rps", env=dict(WORKERS="3"))
    c.sleeper("calm", promise="p99 under 200 ms at 100 rps")
    time.sleep(5)
    surge = threading.Thread(target=play, args=([(i / 600, gateway, "/10") for i in range(600 * 22)],))
    surge.start()
    time.sleep(4)
    link, outcomes, start = http.client.HTTPConnection(*gateway, timeout=10), collections.Counter(), time.time()

    def post(job, path, body):
        try:
            link.request("POST", path, body, {"Host": f"{job}.example"})
            with link.getresponse() as answer:
                answer.read()
            outcomes[job, answer.status] += 1
        except (OSError, http.client.HTTPException) as error:
            outcomes[job, type(error).__name__] += 1
            link.close()

    while time.time() < start + 16:
        post("shop", "/10", None if CONTROL else BODY)
        post("calm", "/1", BODY)
        time.sleep(0.03)
    surge.join()
    time.sleep(4)
    report = c.report("calm", start - 1, start + 18)
    print(dict(outcomes), f"\nreport for calm: kept {report.get('kept')}, misses {report.get('misses')}")
    if outcomes["shop", 503] < 20:
        raise CannotJudge("too little was refused")
    calm = sum(count for (job, _), count in outcomes.items() if job == "calm")
    if failed := calm - outcomes["calm", 200]:
        return f"{failed} of {calm} requests to the calm job failed, and its report says kept: {report.get('kept')}"


main(case)
