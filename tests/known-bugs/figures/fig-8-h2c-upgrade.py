"""`curl --http2` asks Hypercorn over plain HTTP, so each request upgrades its connection to h2c. Every one gets 500 after 300 ms. The target is 100 ms.
Control: `curl --http2-prior-knowledge`. Needs curl with HTTP/2, and `pip install hypercorn`."""

import subprocess
import sys

from lib import CONTROL, CannotJudge, S, figures, load, main, next_second, runs, seen, serve, start, verdict, write

APP = """
import asyncio
async def app(scope, receive, send):
    if scope["type"] != "http": return
    await asyncio.sleep(0.3)
    await send(dict(type="http.response.start", status=500, headers=[])); await send(dict(type="http.response.body", body=b"sorry"))
"""


def case():
    start()
    write("app.py", APP)
    host, port = serve(
        "web", [sys.executable, "-m", "hypercorn", "-w", "0", "-b", "127.0.0.1:${PORT}", "app:app"], "p99 under 100 ms at 10 rps", env=dict(PYTHONPATH=S.tmp)
    )
    answers = set()

    def get(i):
        out = subprocess.run(
            [
                "curl",
                "-s",
                "-o",
                "/dev/null",
                "-w",
                "%{http_code} HTTP/%{http_version}",
                "--http2-prior-knowledge" if CONTROL else "--http2",
                "http://%s:%d/" % (host, port),
            ],
            text=True,
            stdout=subprocess.PIPE,
        ).stdout
        answers.add(out)
        return out.startswith("200")

    since = next_second()
    done, states = load(get, 12, 40, "web")
    client, told = seen(done, 0.1), figures("web", since)
    print("client:", client, answers, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if answers != {"500 HTTP/2"}:
        raise CannotJudge("other answers came")
    return told["errors"] >= 0.9 * client["errors"], "failed: client %d, Tailbound %d of %d" % (client["errors"], told["errors"], told["count"])


main(case)
