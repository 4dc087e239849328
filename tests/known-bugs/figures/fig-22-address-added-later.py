"""A floating address moves to the host. One connection attempt for it arrives a moment before it is configured. After that, every request to it gets 500, while
requests to the host's own address get 200. Control: no early attempt. Needs node and curl."""

import shutil
import subprocess
import time

from lib import CONTROL, CannotJudge, figures, main, next_second, runs, serve, spawn, start, state, verdict


def sh(c):
    return subprocess.run(c, shell=True, text=True, stdout=subprocess.PIPE).stdout


def case():
    start()
    _, port = serve(
        "web",
        [
            shutil.which("node"),
            "-e",
            "require('http').createServer((q, r) => { r.statusCode = q.url.startsWith('/bad') ? 500 : 200; r.end() }).listen(process.env.PORT)",
        ],
        "p99 under 100 ms at 10 rps",
    )
    far = spawn(["unshare", "-n", "sleep", "200"])
    time.sleep(0.5)
    there = "nsenter -t %d -n " % far.pid
    sh(
        "ip link add name near type veth peer name far netns %d; ip addr add 10.9.0.1/24 dev near; ip link set near up; %sip addr add 10.9.0.2/24 dev far; %sip link set far up; %sip route add 10.8.0.8 via 10.9.0.1"
        % (far.pid, there, there, there)
    )
    curl = lambda urls: sh(there + "curl -s -m 0.5 -w '%{http_code} ' " + urls)
    if not CONTROL:
        curl("http://10.8.0.8:%d/" % port)
    time.sleep(1)
    sh("ip addr add 10.8.0.8/32 dev near")
    since, codes, states = next_second(), "", []
    for _ in range(25):
        codes += curl("'http://10.9.0.1:%d/[1-10]' 'http://10.8.0.8:%d/bad[1-10]'" % (port, port))
        states.append(state("web"))
        time.sleep(0.93)
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if codes.count("500") != 250:
        raise CannotJudge("the address did not answer")
    return told["errors"] == 250, "client 500 requests, 250 failed; Tailbound %d, %d failed, at coverage %s" % (told["count"], told["errors"], told["coverage"])


main(case)
