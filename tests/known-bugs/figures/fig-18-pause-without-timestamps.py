"""A Node.js server sends 40 kB of a reply, waits 400 ms by itself, and sends the rest. The client reads at once. The target is 100 ms.
TCP timestamps are off (in this namespace), as they are by default for Windows clients and on hardened Linux hosts. Control: they are on. Needs node."""

import http.client
import shutil

from lib import CONTROL, figures, load, main, next_second, runs, seen, serve, start

JS = "require('http').createServer((q, r) => { r.setHeader('Content-Length', 40002); r.write('a'.repeat(40000)); setTimeout(() => r.end('ok'), 400) }).listen(process.env.PORT)"


def case():
    open("/proc/sys/net/ipv4/tcp_timestamps", "w").write("1" if CONTROL else "0")
    start()
    host, port = serve("web", [shutil.which("node"), "-e", JS], "p99 under 100 ms at 20 rps")

    def get(i):
        c = http.client.HTTPConnection(host, port, timeout=5)
        c.request("GET", "/")
        c.getresponse().read()
        c.close()

    since = next_second()
    done, states = load(get, 20, 20, "web")
    client, told = seen(done, 0.1), figures("web", since)
    print("client:", client, "\n/latency:", told, "\nstates:", runs(states))
    return told["missed"] >= 0.9 * client["missed"], "late: client %d, Tailbound %d of %d" % (client["missed"], told["missed"], told["count"])


main(case)
