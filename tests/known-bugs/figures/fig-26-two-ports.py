"""One task holds a proxy on PORT and its application on a second declared port. 10 requests a second come, and 20 are promised. Control: the application listens on a port that is not declared. Needs node."""

import http.client
import shutil

from lib import CONTROL, figures, load, main, next_second, runs, serve, start

JS = """const http = require('http'), app = http.createServer((q, r) => r.end('ok')).listen(%s);
http.createServer((q, r) => http.get({host: '127.0.0.1', port: app.address().port}, a => a.pipe(r))).listen(process.env.PORT)""" % (
    "0" if CONTROL else "process.env.PORT_APP"
)


def case():
    start()
    web = serve("web", [shutil.which("node"), "-e", JS], "p99 under 100 ms at 20 rps", ports=dict(app=0))

    def get(i):
        c = http.client.HTTPConnection(*web, timeout=5)
        c.request("GET", "/")
        c.getresponse().read()
        c.close()

    since = next_second()
    _, states = load(get, 10, 25, "web")
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states))
    return told["count"] == 250, "250 requests; Tailbound has %d" % told["count"]


main(case)
