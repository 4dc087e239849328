"""PRO-2. A burst of requests queues in front of a service with one worker, and takes 12 s to drain. Every one of those
windows is over target, but with the relay down the floor never comes. In the control the same number of windows is late
because of requests that arrive one by one. `--relay-up` leaves the relay running."""

import signal
import sys
import time

from lib import CONTROL, SERVER, CannotJudge, api, apply, batch, cores, get, later, metric, port_of, run, running, say, start, start_node, stop_node


def case():
    start(cpus=2)
    apply({"name": "web", "command": ["python3", "-c", SERVER, "one"], "promise": "p99 under 200 ms at 5 requests per second", "cpu": 0.5, "memory": "64MiB"})
    port, pid = port_of(running("web")[0]), batch()
    for _ in range(25):
        get(port)
        time.sleep(0.2)
    if "--relay-up" not in sys.argv:
        stop_node("relay-1", signal.SIGKILL)
    free = cores(pid, 3)
    if free < 0.05:
        raise CannotJudge("the batch task gets only %.2f cores when free" % free)
    time.sleep(1.1 - time.time() % 1)
    began = int(time.time())
    if CONTROL:
        later(lambda: [get(port, "/300") for _ in range(32)])
    else:
        [later(get, port, "/95") for _ in range(100)]
    seen = []
    for second in range(12):
        used = cores(pid, 1)
        seen.append((metric("host-1", "throttle"), used / free))
    if "--relay-up" not in sys.argv:
        start_node("relay-1")
    time.sleep(8)
    windows = {w["start"] - began: w for w in api("/v1/jobs/web/latency?from=%d&to=%d" % (began, began + 12))["windows"]}
    for second, (throttle, kept) in enumerate(seen):
        w = windows.get(second, {})
        say(
            "second %2d: %s requests, p99 %s ms, bad %s | throttle %d, batch kept %.0f%%"
            % (second, w.get("count"), w.get("p99_ms"), w.get("bad_seconds"), throttle, kept * 100)
        )
    if not all(windows.get(s, {}).get("bad_seconds") for s in range(9)):
        raise CannotJudge("the first nine windows were not all bad")
    floored = any(throttle == 2 for throttle, _ in seen[:8])
    kept = sum(k for _, k in seen[7:9]) / 2
    return not floored or kept > 0.6, "nine bad windows in a row; the floor %s, and batch work kept %.0f%% in the last two" % (
        "came" if floored else "never came",
        kept * 100,
    )


run(case)
