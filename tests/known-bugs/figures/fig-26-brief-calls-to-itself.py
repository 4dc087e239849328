"""FIG-26. One task holds a proxy on PORT and its application on a second declared port, and opens a connection between them for each request.
Control: it keeps that connection open. Needs node."""

import shutil
import urllib.request

from lib import CONTROL, figures, load, main, next_second, serve, start

JS = """
const http = require('http'), agent = new http.Agent({keepAlive: %s}), port = process.env.PORT_APP;
http.createServer((q, r) => r.end('ok')).listen(port);
http.createServer((q, r) => http.get({host: '127.0.0.1', port, agent}, a => a.pipe(r))).listen(process.env.PORT)
"""


def case():
    start()
    address = serve("web", [shutil.which("node"), "-e", JS % str(CONTROL).lower()], "p99 under 100 ms at 20 rps", ports=dict(app=0))
    since = next_second()
    load(lambda _: urllib.request.urlopen("http://%s:%d/" % address, timeout=5).close(), 10, 10)
    told = figures("web", since)
    return told["count"] == 100, "100 requests; Tailbound has %d" % told["count"]


main(case)
