"""A Node.js server sends 40 kB of a 100 kB reply and then hangs. The client reads all that comes at once, and gives up after 2 s. The target is 100 ms.
Control: it hangs after 20 kB. Needs node."""

import http.client
import shutil
import time

from lib import CONTROL, CannotJudge, figures, load, main, next_second, runs, seen, serve, start, verdict, write

JS = """
require('http').createServer((req, res) => { res.setHeader('Content-Length', 100000); res.write('a'.repeat(%d)); }).listen(process.env.PORT);
""" % (20000 if CONTROL else 40000)


def case():
    start()
    host, port = serve("web", [shutil.which("node"), write("web.js", JS)], "p99 under 100 ms at 20 rps")

    def get(i):
        c = http.client.HTTPConnection(host, port, timeout=2)
        try:
            c.request("GET", "/")
            r = c.getresponse()
            r.read()
            return r.status == 200
        finally:
            c.close()

    since = next_second()
    done, states = load(get, 20, 45, "web")
    time.sleep(10)
    client, told = seen(done, 0.1), figures("web", since)
    print("client:", client, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if client["errors"] < client["count"]:
        raise CannotJudge("the client's requests did not all fail")
    return told["missed"] >= 0.9 * client["missed"], "failed: client %d, Tailbound late or failed %d of %d" % (client["missed"], told["missed"], told["count"])


main(case)
