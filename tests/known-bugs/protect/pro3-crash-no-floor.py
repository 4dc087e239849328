"""PRO-3. A service crashes, and crashes again at each start. Its clients are refused for many seconds in a row, but no
request is counted and batch work is not throttled. In the control the process lives on and only closes its port."""

import time

from lib import CONTROL, SERVER, CannotJudge, api, apply, batch, cores, get, later, metric, port_of, run, running, say, start, tb

APP = SERVER.replace("os._exit(1)", 'os._exit(open("broken", "w").write("x"))' if not CONTROL else "self.server.socket.close(); time.sleep(999)")
APP = 'import os\nif os.path.exists("broken"): os._exit(1)\n' + APP + "\n"
APP = APP.replace('open("broken", "w").write("x")', 'os.mkdir("broken") or 1')


def case():
    start(cpus=2)
    apply({"name": "web", "command": ["python3", "-c", APP, "one"], "promise": "p99 under 200 ms at 20 requests per second", "cpu": 0.5, "memory": "64MiB"})
    port, pid, answers = port_of(running("web")[0]), batch(), []

    def client():
        while True:
            answers.append((int(time.time()), get(port, timeout=1)[0]))
            time.sleep(0.05)

    later(client)
    time.sleep(8)
    free = cores(pid, 3)
    if free < 0.05:
        raise CannotJudge("the batch task gets only %.2f cores when free" % free)
    time.sleep(1.1 - time.time() % 1)
    began = int(time.time())
    later(get, port, "/crash")
    seen = [(cores(pid, 1) / free, metric("host-1", "throttle")) for _ in range(24)]
    time.sleep(5)
    windows = {w["start"] - began: w for w in api("/v1/jobs/web/latency?from=%d&to=%d" % (began, began + 24))["windows"]}
    for second, (kept, throttle) in enumerate(seen):
        w, refused = windows.get(second, {}), sum(1 for at, status in answers if at == began + second and not status)
        say(
            "second %2d: client failed %2d | counted %s, errors %s, coverage %s | throttle %d, batch kept %.0f%%"
            % (second, refused, w.get("count"), w.get("errors"), w.get("coverage"), throttle, kept * 100)
        )
    print(tb("report", "--job", "web")[1] if tb("report", "--job", "web")[0] == 0 else tb("report")[1])
    failed = sum(1 for at, status in answers if began <= at < began + 24 and not status)
    if failed < 200:
        raise CannotJudge("only %d requests failed" % failed)
    counted, floored = sum(w["errors"] for w in windows.values()), sum(t == 2 for _, t in seen[7:])
    return floored < 14, "%d requests failed in 24 s and %d were counted; the floor stood in %d of the last 17 s" % (failed, counted, floored)


run(case)
