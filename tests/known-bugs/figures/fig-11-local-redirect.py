"""The host redirects port 80 to the task's port for its own programs (nftables, `redirect` in the output hook), and a local client uses that.
Every request gets 200 within milliseconds. Control: the client uses the task's port. Needs node and nft."""

import http.client
import shutil
import subprocess
import time

from lib import CONTROL, CannotJudge, figures, load, main, next_second, runs, seen, serve, start, verdict


def case():
    start()
    host, port = serve(
        "web", [shutil.which("node"), "-e", "require('http').createServer((q, r) => r.end('ok')).listen(process.env.PORT)"], "p99 under 100 ms at 20 rps"
    )
    rules = "table ip nat {\n chain out {\n type nat hook output priority -100;\n tcp dport 80 redirect to :%d\n }\n}\n" % port
    if subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode:
        raise CannotJudge("nft has no NAT here")

    def get(i):
        c = http.client.HTTPConnection(host, port if CONTROL else 80, timeout=5)
        try:
            c.request("GET", "/")
            r = c.getresponse()
            r.read()
            return r.status == 200
        finally:
            c.close()

    since = next_second()
    done, states = load(get, 20, 25, "web")
    time.sleep(11)
    client, told = seen(done, 0.1), figures("web", since)
    print("client:", client, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if client["errors"]:
        raise CannotJudge("the client saw failures")
    return told["errors"] == 0, "failed: client 0 of %d, Tailbound %d of %d" % (client["count"], told["errors"], told["count"])


main(case)
