"""PUB-51. Right: `watch --pid` does not say `kept` while every request to one of the process's ports fails.
The process opens its health port first, and its main port once the watch runs. Control: it opens both at once. Needs root and node.
"""

import signal
import time

from lib import CONTROL, get, main, node, spawn, until, write
from watched import SITE, end_watch, is_open, start_watch


def case():
    rest = "listen(8080)" if CONTROL else 'process.on("SIGUSR2", () => listen(8080))'
    site = spawn("site", node(), write("site.js", SITE + rest + "; listen(9090)"))
    until(lambda: is_open(9090), 10, "the service")
    watch = start_watch("--pid", site.pid, "--wait")
    if not CONTROL:
        site.send_signal(signal.SIGUSR2)
    for _ in range(120):
        get(("127.0.0.1", 9090), "/health")
        time.sleep(0.1)
    failed = sum(get(("127.0.0.1", 8080), "/fail") == 500 for _ in range(200))
    time.sleep(2)
    code, report = end_watch(watch)
    return code == 0, "%d of 320 requests got 500. It exited with %d: %s, %d requests, notes %s" % (
        failed,
        code,
        report["total"]["verdict"],
        report["total"]["requests"],
        report["notes"],
    )


main(case)
