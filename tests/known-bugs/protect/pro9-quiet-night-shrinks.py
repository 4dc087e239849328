"""PRO-9. A service is `holding` at its promised rate, and sized for it. Then for a minute it gets only a balancer's cheap
health checks, at a rate at which it once had real requests. Its reservation is cut to the minimum, it still reads `holding`, and
a neighbour is given the room. In the control the quiet minute has real requests."""

import random
import time

from lib import CONTROL, SERVER, CannotJudge, S, apply, get, job, later, port_of, run, running, say, start, tb

APP = SERVER.replace(
    "        time.sleep(",
    """        began = time.thread_time()
        while self.path == "/item" and time.thread_time() - began < 0.01: pass
        time.sleep(""",
)


def case():
    start(cpus=2)
    apply({"name": "web", "command": ["python3", "-c", APP, "one"], "promise": "p99 under 900 ms at 60 requests per second", "cpu": 0.8, "memory": "64MiB"})
    port = port_of(running("web")[0])

    def show():
        j = job("web")
        line = (j["tasks"][0]["cpu"], j["promise_state"])
        if line != S.get("line"):
            say("reserves %s, %s:" % line, j["promise_reason"])
            S["line"] = line
        return line

    def traffic(name, path, rate, seconds):
        say("---", name)
        due = began = time.time()
        looked = 0
        while due < began + seconds:
            due += random.expovariate(rate)
            time.sleep(max(0, due - time.time()))
            later(get, port, path)
            if due > looked + 1:
                looked = due
                show()
        return show()

    traffic("morning: 10 real requests a second", "/item", 10, 35)
    day, state = traffic("day: 60 real requests a second", "/item", 60, 45)
    if state != "holding" or day < 0.6:
        raise CannotJudge("it was %s on %s cores" % (state, day))
    night, state = traffic("night: 10 a second", "/item" if CONTROL else "/health", 10, 60)
    print(tb("capacity", "web")[1].split("\n\n")[0])
    rc, out = tb("apply", "-", job={"name": "other", "class": "reserved", "command": ["sleep", "9999"], "cpu": 1.6, "memory": "16MiB"})
    print(out)
    again, _ = traffic("day again", "/item", 60, 60)
    print(tb("why", "web")[1])
    print(tb("capacity", "web")[1].split("\n\n")[0])
    return night < 0.6 * day, "it reserved %s cores by day, %s (%s) after a quiet minute, and %s when the day came back; the neighbour was %s" % (
        day,
        night,
        state,
        again,
        "refused" if rc else "admitted",
    )


run(case)
