"""gunicorn, one sync worker, 30 ms for each POST. Each second 20 uploads of 1 MB come together and queue for the worker, so most wait past the 100 ms target.
`frozen`: the worker hangs, and every client gives up after 2 s. Control: the same with bodies of 1 kB. Needs gunicorn."""

import http.client
import sys
import time

from lib import ARGS, CONTROL, CannotJudge, S, figures, load, main, next_second, runs, seen, serve, start, state, verdict, write

MODE = (ARGS or ["queue"])[0]
APP = """
import time
def app(env, start):
    if env["PATH_INFO"] == "/hang": time.sleep(3600)
    env["wsgi.input"].read(); time.sleep(0.03)
    start("200 OK", [("Content-Length", "2")]); return [b"ok"]
"""


def case():
    start()
    write("app.py", APP)
    host, port = serve(
        "web",
        [sys.executable, "-m", "gunicorn", "--chdir", S.tmp, "--worker-tmp-dir", "/dev/shm", "-t", "0", "-b", "127.0.0.1:${PORT}", "app:app"],
        "p99 under 100 ms at 20 rps",
    )
    body = b"x" * (1000 if CONTROL else 1000000)

    def post(i, path="/"):
        c = http.client.HTTPConnection(host, port, timeout=2)
        try:
            c.request("POST", path, body)
            r = c.getresponse()
            r.read()
            return r.status == 200
        finally:
            c.close()

    if MODE == "frozen":
        load(post, 10, 5)
        load(lambda i: post(i, "/hang"), 1, 1)
        since = next_second()
        done, states = load(post, 10, 20, "web")
        time.sleep(12)
    else:
        since, done, states = next_second(), [], []
        for _ in range(40):
            t = time.time()
            done += load(post, 2000, 0.01)[0]
            states.append(state("web"))
            time.sleep(max(0, t + 1 - time.time()))
    client, told = seen(done, 0.1), figures("web", since)
    print("client:", client, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if client["missed"] < client["count"] / 2:
        raise CannotJudge("too few were late")
    return told["missed"] >= 0.8 * client["missed"], "late or failed: client %d of %d, Tailbound %d of %d" % (
        client["missed"],
        client["count"],
        told["missed"],
        told["count"],
    )


main(case)
