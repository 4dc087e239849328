"""A healthy service that has had traffic and is now idle raises TailboundPromiseUnmeasured, with the shipped rules unchanged.
Run it from the repository's root, or name the rules in ALERTS. It stops once the alert has been pending for a minute; --full
waits the 30 minutes until it fires. --control: the traffic goes on."""

import os
import sys
import time

from lib import CONTROL, CannotJudge, S, api, cluster, endpoints, load, main, must, prometheus, until, web


def case():
    rules = os.path.abspath(os.environ.get("ALERTS", "examples/monitoring/alerts.yml"))
    if not os.path.exists(rules):
        raise CannotJudge("no rules at " + rules)
    cluster(1, 1, 1)
    query = prometheus(rules)
    must("apply", "-", "--wait", job=web("shop", promise="p99 under 900 ms at 20 rps"))
    address = endpoints("shop")[0]["address"]
    traffic = load(lambda: address, 30)
    until(lambda: api("/v1/jobs/shop")["promise_state"] == "holding", 120, "holding")
    if not CONTROL:
        traffic.set()
    wanted = "firing" if "--full" in sys.argv else "pending"
    alert = 'ALERTS{alertname="TailboundPromiseUnmeasured",alertstate="%s"}' % wanted
    found = until(lambda: query(alert if wanted == "firing" else "count_over_time(%s[60s]) >= 55" % alert), 2000 if wanted == "firing" else 150, pause=2)
    print(must("status", "shop"))
    return found, "TailboundPromiseUnmeasured is %s%s after %.0f s" % ("" if found else "not ", wanted, time.time() - S.began)


main(case)
