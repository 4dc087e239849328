"""A slow client sends a POST's head, with 2.5 kB of cookies, and its small body 400 ms later. The server answers at once. "A slow upload adds nothing."
Control: 1 kB of cookies. Needs node."""

import http.client
import shutil
import time

from lib import CONTROL, figures, load, main, next_second, runs, serve, start


def case():
    start()
    web = serve(
        "web",
        [shutil.which("node"), "-e", "require('http').createServer((q, r) => q.resume().on('end', () => r.end('ok'))).listen(process.env.PORT)"],
        "p99 under 100 ms at 20 rps",
    )

    def body():
        time.sleep(0.4)
        yield b"x" * 100

    def post(i):
        c = http.client.HTTPConnection(*web, timeout=5)
        c.request("POST", "/", body(), {"Content-Length": "100", "Cookie": "c=" + "c" * (1000 if CONTROL else 2500)})
        c.getresponse().read()
        c.close()

    since = next_second()
    _, states = load(post, 20, 25, "web")
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states))
    return "broken" not in states, "/latency has %d of %d late; states: %s" % (told["missed"], told["count"], runs(states))


main(case)
