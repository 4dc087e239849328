"""XV-6. Right: in the format that its Content-Type names, each sample of `watch --metrics-listen` has a TYPE line.
In the text format 0.0.4, a counter's TYPE line has the sample's whole name, with `_total`. Control: only gauges are looked at. Needs root and node."""

import re
import urllib.request

from lib import BIN, CONTROL, main, spawn, until
from watched import is_open, scrape, start_site


def case():
    start_site()
    spawn("watch", BIN, "watch", "--port", "8080", "--promise", "p99 under 100 ms at 500 rps", "--quiet", "--metrics-listen", "127.0.0.1:7409")
    until(lambda: is_open(7409) and scrape(7409), 20, "the metrics")
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7409/metrics", timeout=5)
    kind, text = page.headers["Content-Type"], page.read().decode()
    typed = re.findall(r"(?m)^# TYPE (\w+) ", text)
    typed += [it + "_total" for it in typed if "openmetrics" in kind]
    untyped = sorted(it for it in set(re.findall(r"(?m)^(\w+)", text)) - set(typed) if not (CONTROL and it.endswith("_total")))
    return bool(untyped), "as %s, these have no type: %s" % (kind, untyped)


main(case)
