"""A task's proxy on a named port passes each request to its own `PORT`, and it counts twice. `--control`: the proxy is on `PORT`."""

import http.client
import time

from lib import CONTROL, main, say, until

PROGRAM = """const http = require('http'), agent = new http.Agent({keepAlive: true}), [outer, port] = process.argv.slice(1);
http.createServer((q, r) => r.end('ok')).listen(port);
http.createServer((q, r) => http.get({host: '127.0.0.1', port, agent}, it => it.pipe(r))).listen(outer);"""


def case(c):
    c.up()
    ports = ["${PORT}", "8000"] if CONTROL else ["8000", "${PORT}"]
    job = dict(name="web", command=["/usr/bin/node", "-e", PROGRAM, *ports], ports=dict(other=8000), ready=dict(tcp=True))
    c.apply(job | dict(promise="p99 under 500 ms at 20 rps", cpu=0.2, memory="128MiB"), "--wait")
    port = until(lambda: c.ports("web"), 20, "an endpoint")[0] if CONTROL else 8000
    began, answered = int(time.time()) - 1, 0
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=8)
    for _ in range(100):
        link.request("GET", "/")
        answered += link.getresponse().read() == b"ok"
        time.sleep(0.05)
    time.sleep(6)
    say(answered, "answered, and counted:", counted := c.counted("web", began, int(time.time())))
    if counted > 1.5 * answered:
        return f"{answered} requests counted as {counted}"


main(case)
