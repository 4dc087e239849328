"""gunicorn, one sync worker, 30 ms for each POST of 100 bytes. Each second 10 come together from `curl` with `Expect: 100-continue` (as boto3 and .NET Framework send by default), and queue for the worker.
Control: no Expect. Needs curl and gunicorn."""

import subprocess
import sys
import time

from lib import CONTROL, CannotJudge, S, figures, main, next_second, runs, serve, start, state, verdict, write

APP = """
import time
def app(env, start):
    env["wsgi.input"].read(); time.sleep(0.03)
    start("200 OK", [("Content-Length", "2")]); return [b"ok"]
"""


def case():
    start()
    write("app.py", APP)
    host, port = serve(
        "web",
        [sys.executable, "-m", "gunicorn", "--chdir", S.tmp, "--worker-tmp-dir", "/dev/shm", "-b", "127.0.0.1:${PORT}", "app:app"],
        "p99 under 100 ms at 10 rps",
    )
    since, took, states = next_second(), [], []
    for _ in range(30):
        t = time.time()
        out = subprocess.run(
            [
                "curl",
                "-s",
                "--no-progress-meter",
                "-Z",
                "--parallel-immediate",
                "-d",
                "x" * 100,
                "-H",
                "Expect:" + " 100-continue" * (not CONTROL),
                "-w",
                "%{stderr}%{time_total}\n",
                "http://%s:%d/[1-10]" % (host, port),
            ],
            text=True,
            capture_output=True,
        ).stderr
        took += map(float, out.split())
        states.append(state("web"))
        time.sleep(max(0, t + 1 - time.time()))
    late, told = sum(t > 0.1 for t in took), figures("web", since)
    print("/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if late < 100:
        raise CannotJudge("too few were late")
    return told["over"] >= 0.8 * late, "late: client %d of %d, Tailbound %d of %d" % (late, len(took), told["over"], told["count"])


main(case)
