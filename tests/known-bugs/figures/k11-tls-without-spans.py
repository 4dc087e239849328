"""K11. An HTTPS server with no spans is given a second version that answers every request with a prompt 500. Control: plain HTTP. Needs node and openssl."""

import http.client
import shutil
import ssl
import subprocess
import threading

from lib import CONTROL, S, api, figures, load, main, next_second, runs, seen, serve, start, tb, verdict, write

JS = """
const fs = require('fs'), handle = (q, r) => { r.statusCode = +process.env.STATUS; r.end('some words') };
(%s ? require('http').createServer(handle) : require('https').createServer({key: fs.readFileSync('%s/k'), cert: fs.readFileSync('%s/crt')}, handle)).listen(process.env.PORT)
"""


def case():
    start()
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout k -out crt -subj /CN=web -days 1 2>/dev/null; chmod 644 k", shell=True, cwd=S.tmp)
    job = dict(
        name="web",
        command=[shutil.which("node"), write("web.js", JS % (str(CONTROL).lower(), S.tmp, S.tmp))],
        promise="p99 under 100 ms at 20 rps",
        cpu=0.25,
        replicas=2,
        ready=dict(tcp=True),
        env=dict(STATUS="200"),
    )
    serve(**job)
    context, ends = ssl._create_unverified_context(), []

    def get(i):
        if i % 5 == 0:
            ends[:] = [e["address"] for e in api("/v1/jobs/web/endpoints")["endpoints"]]
        a = ends[i % len(ends)]
        c = http.client.HTTPConnection(a, timeout=5) if CONTROL else http.client.HTTPSConnection(a, timeout=5, context=context)
        try:
            c.request("GET", "/")
            r = c.getresponse()
            r.read()
            return r.status == 200
        finally:
            c.close()

    load(get, 20, 12)
    out = []
    t = threading.Thread(target=lambda: out.extend(tb("apply", "-", "--wait", "--timeout", "60s", job=dict(job, memory="512MiB", env=dict(STATUS="500")))))
    t.start()
    load(get, 20, 55)
    t.join()
    since = next_second()
    done, states = load(get, 20, 10, "web")
    client, told = seen(done, 0.1), figures("web", since)
    print("apply:", out, "\nclient:", client, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    return not (out[0] == 0 and client["errors"] == client["count"]), "apply exited %d; then the client had %d of %d failed, and Tailbound %d" % (
        out[0],
        client["errors"],
        client["count"],
        told["errors"],
    )


main(case)
