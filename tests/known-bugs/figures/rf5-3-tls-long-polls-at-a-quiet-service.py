"""RF5-3. A service with TLS and spans has its 5 s polls in `spans.exclude`. After a busy start it gets one quick request a second, and its promise
reads as in trouble. Control: no polls. Needs openssl, Node.js, and @opentelemetry/auto-instrumentations-node in NODE_PATH."""

import ssl
import subprocess
from contextlib import closing
from http.client import HTTPSConnection

from lib import CONTROL, CannotJudge, load, main, runs, seen, serve, start, traced_node, write

APP = """
const pem = require('fs').readFileSync(__dirname + '/web.pem');
require('https').createServer({key: pem, cert: pem}, (q, r) => q.url == '/poll' ? setTimeout(() => r.end('ok'), 5000) : r.end('ok')).listen(process.env.PORT);
"""
CERTIFY = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=web -keyout -"
TROUBLE = {"at_risk", "broken"}


def case():
    command, env = traced_node(APP)
    trust = ssl.create_default_context(cafile=write("web.pem", subprocess.run(CERTIFY.split(), capture_output=True, text=True, check=True).stdout))
    trust.check_hostname = False
    start()
    address = serve("web", command, "p99 under 100 ms at 10 rps", env=env, spans=dict(exclude=["/poll"]))

    def ask(i, every):
        is_poll = i % 100 == 7 and not CONTROL
        if is_poll or i % every == 0:
            with closing(HTTPSConnection(*address, timeout=20, context=trust)) as link:
                link.request("GET", "/poll" if is_poll else "/")
                link.getresponse().read()

    load(lambda i: ask(i, 1), 20, 10)
    busy, before = load(lambda i: ask(i, 1), 20, 20, "web")
    if seen(busy, 0.1)["errors"] or before[-1] in TROUBLE:
        raise CannotJudge(f"while it was busy: {seen(busy, 0.1)}, {runs(before)}")
    _, states = load(lambda i: ask(i, 20), 20, 40, "web")
    return not TROUBLE & set(states), f"busy: {runs(before)}. Quiet: {runs(states)}"


main(case)
