"""CON-10. The host redirects port 80 to a task, and every request that comes that way gets 500. A local monitor asks the task's own port twice a second.
Control: outside clients use the task's port. Needs node, curl and nftables."""

import shutil
import subprocess
import time
import urllib.request

from lib import CONTROL, CannotJudge, figures, load, main, next_second, serve, spawn, start

JS = "require('http').createServer((q, r) => { r.statusCode = q.url == '/up' ? 200 : 500; r.end() }).listen(process.env.PORT)"
SETUP = """
ip link add v0 type veth peer name v1 netns {far}; ip addr add 10.9.0.1/24 dev v0; ip link set v0 up
nsenter -t {far} -n sh -c 'ip addr add 10.9.0.2/24 dev v1; ip link set v1 up'
nft 'add table ip nat; add chain ip nat pre {{ type nat hook prerouting priority -100; }}; add rule ip nat pre tcp dport 80 redirect to :{port}'
"""


def case():
    start()
    host, port = serve("web", [shutil.which("node"), "-e", JS], "p99 under 100 ms at 2 rps")
    far = spawn(["unshare", "-n", "sleep", "200"]).pid
    time.sleep(0.5)
    subprocess.run(["sh", "-ec", SETUP.format(far=far, port=port)], check=True)
    curl = ["nsenter", "-t", str(far), "-n", "curl", "-s", "-w", "%{http_code} ", "http://10.9.0.1:%d/[1-10]" % (port if CONTROL else 80)]
    codes = []

    def call(_):
        urllib.request.urlopen("http://%s:%d/up" % (host, port), timeout=5).close()
        codes.extend(subprocess.run(curl, text=True, capture_output=True).stdout.split())

    since = next_second()
    load(call, 2, 10)
    told = figures("web", since)
    if codes.count("500") != 200:
        raise CannotJudge("the redirect did not work")
    return told["errors"] + told["unread"] >= 160 or told["coverage"] < 0.5, "200 of 220 failed; Tailbound has %s" % told


main(case)
