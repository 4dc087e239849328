"""A reserved job with traffic has no `service_replicas_ready` or `service_replicas_wanted`. --control: the job has a promise."""

import time

from lib import CONTROL, CannotJudge, call, cluster, endpoints, load, main, must, web


def case():
    cluster(1, 1, 1)
    must("apply", "-", "--wait", job=web("cache", **({"promise": "p99 under 200 ms at 50 rps"} if CONTROL else {"class": "reserved"})))
    address = endpoints("cache")[0]["address"]
    load(lambda: address, 30)
    time.sleep(12)
    names = {line.split("{")[0] for line in call("/metrics")[1].splitlines() if 'service="cache"' in line}
    if "tailbound_service_requests_total" not in names:
        raise CannotJudge("its requests should be counted")
    missing = sorted({"tailbound_service_replicas_ready", "tailbound_service_replicas_wanted"} - names)
    return missing, "missing: %s" % missing


main(case)
