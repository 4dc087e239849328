"""`spans.exclude` names `/poll`. One request in five is such a long poll, of 500 ms, with a token of 2.2 kB in its query. Control: a token of 1 kB. Needs node."""

import http.client
import shutil

from lib import CONTROL, figures, load, main, next_second, runs, serve, start

JS = "require('http').createServer((q, r) => setTimeout(() => r.end('ok'), q.url.startsWith('/poll') ? 500 : 0)).listen(process.env.PORT)"


def case():
    start()
    host, port = serve("web", [shutil.which("node"), "-e", JS], "p99 under 100 ms at 15 rps", spans=dict(exclude=["/poll"]))

    def get(i):
        c = http.client.HTTPConnection(host, port, timeout=5)
        try:
            c.request("GET", "/" if i % 5 else "/poll?access_token=" + "t" * (1000 if CONTROL else 2200))
            c.getresponse().read()
        finally:
            c.close()

    since = next_second()
    _, states = load(get, 20, 20, "web")
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states))
    return told["count"] == 320, "320 should count; Tailbound has %d, %d late" % (told["count"], told["over"])


main(case)
