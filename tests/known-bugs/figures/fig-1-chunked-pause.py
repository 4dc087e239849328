"""A Node.js page is streamed: two parts of 1.5 kB at once, and the rest 400 ms later. The target is 100 ms, so every request is late.
`abort`: in place of the rest, the server drops the connection after 20 ms, so every request fails.
`head`: one short part, after 2.5 kB of headers. Control: the parts are 0.5 kB each (or the headers short), with the same timing. Needs node."""

import http.client
import shutil

from lib import ARGS, CONTROL, CannotJudge, figures, load, main, next_second, runs, seen, serve, start, verdict, write

MODE = (ARGS or ["pause"])[0]
JS = """
require('http').createServer((req, res) => {
  const mode = '%s', n = %d;
  if (mode == 'head') { res.setHeader('Content-Security-Policy', 'x'.repeat(n + 1000)); res.write('<html>'); }
  else { res.write('a'.repeat(n)); res.write('b'.repeat(n)); res.write('</head>'); }
  if (mode == 'abort') setTimeout(() => res.destroy(), 20); else setTimeout(() => res.end('the rest'), 400);
}).listen(process.env.PORT);
""" % (MODE, 500 if CONTROL else 1500)


def case():
    start()
    host, port = serve("web", [shutil.which("node"), write("web.js", JS)], "p99 under 100 ms at 20 rps")

    def get(i):
        c = http.client.HTTPConnection(host, port, timeout=5)
        try:
            c.request("GET", "/")
            r = c.getresponse()
            r.read()
            return r.status == 200
        finally:
            c.close()

    since = next_second()
    done, states = load(get, 20, 45, "web")
    client, told = seen(done, 0.1), figures("web", since)
    print("client:", client, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if client["missed"] < client["count"]:
        raise CannotJudge("the client's requests were not all bad")
    return told["missed"] >= 0.9 * client["missed"], "late or failed: client %d, Tailbound %d" % (client["missed"], told["missed"])


main(case)
