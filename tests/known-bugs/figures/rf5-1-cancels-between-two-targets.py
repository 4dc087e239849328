"""RF5-1. The promise is p50 under 50 ms and p99 under 2 s. Four requests in five are quick and the fifth takes 300 ms, so both targets are met.
3% of the clients cancel 150 ms into a slow one, and the promise reads as in trouble. Control: nobody cancels. Needs Node.js."""

import shutil
from contextlib import closing
from http.client import HTTPConnection

from lib import CONTROL, CannotJudge, load, main, runs, seen, serve, start, write

APP = "require('http').createServer((q, r) => q.url == '/slow' ? setTimeout(() => r.end('ok'), 300) : r.end('ok')).listen(process.env.PORT)"
TROUBLE = {"at_risk", "broken"}


def case():
    if not (node := shutil.which("node")):
        raise CannotJudge("needs Node.js")
    start()
    address = serve("web", [node, write("app.js", APP)], "p50 under 50 ms and p99 under 2 s at 40 rps")

    def ask(i, cancels):
        with closing(HTTPConnection(*address, timeout=0.15 if cancels and i % 35 == 0 else 20)) as link:
            link.request("GET", "/" if i % 5 else "/slow")
            link.getresponse().read()

    _, before = load(lambda i: ask(i, False), 50, 20, "web")
    if TROUBLE & set(before):
        raise CannotJudge(f"before any cancel: {runs(before)}")
    done, states = load(lambda i: ask(i, not CONTROL), 50, 45, "web")
    return not TROUBLE & set(states), f"clients: {seen(done, 2)}. The promise: {runs(states)}"


main(case)
