"""A host with a volume job's only replica crashes, is marked lost and starts again, up to three times. The dead replica is listed for a moment,
although the new one needs 3 s to listen. It has no control: it shows with three replicas too."""

import signal
import time

from lib import ask, main, until


def case(c):
    c.up(hosts=3)
    command = ["/bin/sh", "-c", f"sleep 3; exec /usr/bin/python3 {c.root}/store.py"]
    c.apply(c.store(command=command, replicas=1, **{"class": "reserved"}), "--wait")
    host = until(lambda: c.endpoints("db"), 20, "an endpoint")[0]["host"]

    def listed():
        return [int(e["address"].rsplit(":", 1)[1]) for e in c.endpoints("db") if e["host"] == host]

    for _ in range(3):
        pid = until(lambda: next(filter(None, (ask(port, "pid") for port in listed())), None), 60, "the replica")
        time.sleep(6)
        c.stop(host, how=signal.SIGKILL)
        c.teardown(host)
        until(lambda: any(h["name"] == host and h["state"] == "lost" for h in c.get("/v1/hosts").get("hosts", [])), 70, "the loss")
        until(lambda: not listed(), 10, "the withdrawal")
        time.sleep(7)
        c.start(host)
        if (ports := until(listed, 2.9, step=0)) and not ask(ports[0], "pid"):
            return f"the replica whose process {pid} had died was listed again, among {len(c.endpoints('db'))}"


main(case)
