"""A reserved job with 32 named ports, the documented limit, runs 42 small replicas on a host for a moment, and is stopped. Is a promised service on that host still timed?
Control: 4 named ports. Needs node."""

import http.client
import shutil
import subprocess
import time

from lib import CONTROL, CannotJudge, S, figures, load, main, next_second, runs, serve, start, tb


def case():
    start()
    web = serve(
        "web",
        [
            shutil.which("node"),
            "-e",
            "require('http').createServer((q, r) => { r.statusCode = q.url == '/bad' ? 500 : 200; r.end('ok') }).listen(process.env.PORT)",
        ],
        "p99 under 100 ms at 20 rps",
    )

    def get(path):
        c = http.client.HTTPConnection(*web, timeout=5)
        c.request("GET", path)
        c.getresponse().read()
        c.close()

    print("before:", runs(load(lambda i: get("/"), 20, 9, "web")[1]))
    rc, out = tb(
        "apply",
        "-",
        job={
            "name": "many",
            "class": "reserved",
            "command": ["sleep", "600"],
            "replicas": 42,
            "cpu": 0.01,
            "memory": "16MiB",
            "ports": {"p%d" % n: 0 for n in range(4 if CONTROL else 32)},
        },
    )
    if rc:
        raise CannotJudge(out)
    time.sleep(8)
    tb("stop", "many")
    time.sleep(20)
    since = next_second()
    _, states = load(lambda i: get("/bad"), 20, 20, "web")
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states))
    print(tb("status", "web")[1])
    print(subprocess.run("grep -rh 'timed by their spans' %s/c" % S.tmp, shell=True, text=True, capture_output=True).stdout)
    return told["errors"] == 400, "20 s after that job was stopped, 400 requests failed; Tailbound has %d of %d" % (told["errors"], told["count"])


main(case)
