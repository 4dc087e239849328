"""The agent runs without CAP_NET_RAW, and a promised Node.js service with no spans fails all of its 20 requests a second. Coverage must show the loss, and `status` the cause.
Control: the agent has the right. Needs node and setpriv."""

import http.client
import shutil
import threading
import time

from lib import CONTROL, figures, load, main, next_second, node, restart_agent, runs, serve, start, tb, verdict


def case():
    start()
    if not CONTROL:
        node("agent")["argv"][:0] = ["setpriv", "--bounding-set", "-net_raw", "--inh-caps", "-net_raw"]
    restart_agent()
    time.sleep(4)
    web = serve(
        "web",
        [shutil.which("node"), "-e", "require('http').createServer((q, r) => { r.statusCode = 500; r.end('no') }).listen(process.env.PORT)"],
        "p99 under 100 ms at 20 rps",
    )

    def get(i):
        c = http.client.HTTPConnection(*web, timeout=5)
        c.request("GET", "/")
        c.getresponse().read()
        c.close()

    since, said = next_second(), []
    threading.Timer(38, lambda: said.append(tb("status", "web")[1] + tb("why", "web")[1])).start()
    _, states = load(get, 20, 40, "web")
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since), "\n" + said[0])
    return told["count"] == 800 or told["coverage"] < 0.5, "800 requests; Tailbound has %d at coverage %.2f; the cause is %s" % (
        told["count"],
        told["coverage"],
        "given" if "packets" in said[0] else "not given",
    )


main(case)
