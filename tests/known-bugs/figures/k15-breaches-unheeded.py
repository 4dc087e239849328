"""K15. A Node.js service at 500 requests a second, with a target of 50 ms, beside a best-effort job that spins.
`edge`: exactly 6 of each second's 500 are late (1.2%), so every window's p99 is over target. Is the job throttled within 5 s of the second such window? Control: 25 are late.
`spells`: every request is late for 4 s in every 20. Is it `holding` between them? Control: always late. Needs node."""

import os
import shutil
import time

from lib import ARGS, CONTROL, CannotJudge, api, main, next_second, runs, serve, spawn, start, state, tb, verdict, write

MODE = (ARGS or ["edge"])[0]
JS = "require('http').createServer((q, r) => q.url == '/slow' ? setTimeout(() => r.end('ok'), 80) : r.end('ok')).listen(process.env.PORT).keepAliveTimeout = 0"
CLIENT = """
const http = require('http'), agent = new http.Agent({keepAlive: true}), [port, t0, seconds] = process.argv.slice(2).map(Number); let i = 0;
const slow = (s, n) => %s;
const timer = setInterval(() => {
  for (; t0 * 1000 + i * 2 <= Date.now(); i++) http.get({host: '127.0.0.1', port, agent, path: slow(Math.floor(i / 500), i %% 500) ? '/slow' : '/'}, r => r.resume());
  if (i >= seconds * 500) { clearInterval(timer); setTimeout(process.exit, 500); }
}, 1);
""" % (
    "s >= 20 && n >= 50 && n < 50 + %d && n %% 12 == 2" % (12 * (25 if CONTROL else 6))
    if MODE == "edge"
    else "s >= 20 && (%s || s %% 20 < 4)" % str(CONTROL).lower()
)


def case():
    start()
    host, port = serve("web", [shutil.which("node"), "-e", JS], "p99 under 50 ms at 500 rps")
    if MODE == "edge":
        tb("apply", "-", job=dict(name="burn", cpu=0.5, memory="32MiB", command=["sh", "-c", "while :; do :; done"]))

    def burnt():
        for p in filter(str.isdigit, os.listdir("/proc")):
            try:
                if os.readlink("/proc/%s/ns/net" % p) == os.readlink("/proc/self/ns/net") and open("/proc/%s/cmdline" % p).read().startswith("sh\0-c\0while"):
                    return int(open("/proc/%s/schedstat" % p).read().split()[0]) / 1e9
            except OSError:
                pass
        return 0

    since = next_second() + 1
    client = spawn(["node", write("c.js", CLIENT), str(port), str(since), "100"])
    states, used, last = [], [], burnt()
    for s in range(100):
        time.sleep(max(0, since + s + 1 - time.time()))
        states.append(state("web"))
        now = burnt()
        used.append(round(now - last, 2))
        last = now
    client.wait()
    time.sleep(4)
    ws = api("/v1/jobs/web/latency?from=%d&to=%d" % (since, since + 100))["windows"]
    bad = [w["start"] - since for w in ws if w["p99_ms"] and w["p99_ms"] > 50]
    print("seconds with p99 over target:", bad, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if MODE != "edge":
        held = states[25:].count("holding")
        return not held, "`holding` in %d of the 75 s after the first breach" % held
    print("the job's cores:", used)
    print(tb("why", "burn")[1])
    second = next((s for s in bad if s - 1 in bad), None)
    before = sorted(used[8:19])[5]
    if second is None or second < 20 or before < 0.3:
        raise CannotJudge("no clean start, or the job had no CPU")
    cut = next((s - second for s in range(second, 98) if max(used[s : s + 2]) <= 0.6 * before), None)
    return cut is not None and cut <= 6, "%d bad windows; the job was first throttled %s s after the second" % (len(bad), cut)


main(case)
