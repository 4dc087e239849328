"""An agent restarts just after it launched a task, and its tap opens late. Requests go uncounted at full coverage.
Control: the task is 3 s old. Needs cc."""

import collections
import signal
import subprocess
import threading
import time

from lib import CONTROL, CannotJudge, fetch, main, until

PORT = 9000
SLOW_TAP = """#include <unistd.h>
#include <sys/syscall.h>
enum { AF_PACKET = 17 };
int bind(int f, const short *a, unsigned n) { if (*a == AF_PACKET) sleep(4); return syscall(SYS_bind, f, a, n); }"""


def load(answered: collections.Counter[int]) -> None:
    """Counts only the requests that lie well within one second."""
    for _ in range(1500):
        began = time.time()
        if 0.1 < began % 1 < 0.9 and fetch(PORT) and int(time.time() + 0.05) == int(began):
            answered[int(began)] += 1
        time.sleep(0.04)


def case(c):
    c.up()
    c.apply(dict(name="idle", tasks=1, command=["/bin/sleep", "999"]))
    time.sleep(2)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", c.root / "slow.so"], input=SLOW_TAP, text=True, check=True)
    c.envs["h1"] = dict(LD_PRELOAD=str(c.root / "slow.so"))
    answered, since = collections.Counter(), int(time.time())
    threading.Thread(target=load, args=(answered,), daemon=True).start()
    web = dict(name="web", command=["/usr/bin/python3", "-m", "http.server", str(PORT)], ports=dict(a=PORT), ready=dict(tcp=True, port="a"))
    web |= dict(promise="p99 under 500 ms at 20 rps", cpu=0.2, memory="256MiB")
    threading.Thread(target=lambda: c.apply(web, check=False)).start()
    until(lambda: answered, 20, "an answer", step=0.01)
    time.sleep(3 * CONTROL)
    c.stop("h1", how=signal.SIGKILL)
    c.start("h1")
    time.sleep(17)
    if not (windows := c.get(f"/v1/jobs/web/latency?from={since}&to={int(time.time()) - 5}&step=1").get("windows")):
        raise CannotJudge("no windows")
    if short := [(w["start"] - since, answered[w["start"]], w["count"]) for w in windows if w["coverage"] == 1 and w["count"] < answered[w["start"]]]:
        return f"at full coverage, (second, sent, counted): {short}"


main(case)
