"""Reading logs makes a healthy host silent. A batch job of 200 tasks has ended on h1, each with about 100 kB of output. A reader runs
`tailbound logs JOB` once. A service has one replica on h1 and one on h2, and a long batch task runs on h1.
--follow: in its place, one `logs --follow` of 32 tasks that print 100 kB a second each.
--readers N: N such commands at once, each repeated for 40 s, as by people or pipelines that retry. --control: the tasks print one line."""

import contextlib
import subprocess
import sys
import threading
import time

from hostlib import API, BIN, CONTROL, ENV, main, say, shell_job

FOLLOW = "--follow" in sys.argv
READERS = int(sys.argv[sys.argv.index("--readers") + 1]) if "--readers" in sys.argv else 0


def case(c):
    c.up("h1", "h2")
    c.apply(shell_job("svc", "exec sleep 999", replicas=2, spread="host", **{"class": "reserved"}))
    small = dict(cpu=0.01, memory="8MiB", require=dict(host="h1"))
    c.must("run", "-", job=shell_job("long", "exec sleep 999", tasks=1, **small))
    script = "echo 20000" if CONTROL else "seq 1 20000"
    if FOLLOW:
        c.apply(shell_job("work", f"while true; do {script}; sleep 1; done", replicas=32, **small))
    else:
        c.must("run", "-", "--wait", job=shell_job("work", script, tasks=200, **small))
    time.sleep(3)
    env = ENV | dict(TAILBOUND_ADDR=API, TAILBOUND_TOKEN=c.api("/v1/tokens", dict(name="ann", role="reader"))["token"])
    before, codes, began = {t["id"] for j in ("svc", "long") for t in c.job(j)["tasks"]}, [], time.time()

    def reader():
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                done = subprocess.run(
                    [BIN, "logs", "work", *["--follow"] * FOLLOW],
                    env=env,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.PIPE,
                    text=True,
                    timeout=30 if FOLLOW else 100,
                )
                codes.append((done.returncode, done.stderr.strip().split("\n")[-1]))
            if not READERS or time.time() > began + 40:
                return
            time.sleep(1)

    threads = [threading.Thread(target=reader) for _ in range(READERS or 1)]
    for thread in threads:
        thread.start()
    ages, listed = [], []
    while any(t.is_alive() for t in threads) or time.time() < began + 8:
        ages.append(c.api("/v1/hosts/h1")["measurement_age_ms"])
        listed.append(any(e["host"] == "h1" for e in c.api("/v1/jobs/svc/endpoints")["endpoints"]))
        time.sleep(0.1)
    time.sleep(15 if READERS else 0)
    lost = sum(e["kind"] == "host_lost" for e in c.api("/v1/events?host=h1")["events"])
    new = [(j, t["id"]) for j in ("svc", "long") for t in c.job(j)["tasks"] if t["id"] not in before]
    say(
        f"`logs` gave {codes[:2]}; h1's measurements were up to {max(ages)} ms old; its healthy replica was withdrawn in {listed.count(False)} of {len(listed)} looks;",
        f"marked lost {lost} times; tasks started in place of healthy ones: {new}",
    )
    return not all(listed) or max(ages) > 3000 or lost or any(code for code, _ in codes)


main(case)
