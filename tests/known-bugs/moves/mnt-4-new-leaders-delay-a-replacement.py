"""A service's only replica is on a host that dies, and whichever server leads is restarted every 8 s, four times. Each new leader starts
the host's 15 s again, so the dead replica stays listed and is not replaced. Control: no server is restarted."""

import signal
import threading
import time

from lib import CONTROL, main, until


def case(c):
    c.up(servers=3, relays=2, hosts=4)
    time.sleep(2)
    c.apply(c.store(volumes=[], **{"class": "reserved"}), "--wait")
    time.sleep(5)
    [only] = c.endpoints("db")
    c.stop(only["host"], how=signal.SIGKILL)
    c.teardown(only["host"])
    died, listed = time.time(), [0]

    def watch(server):
        while True:
            if any(e["host"] == only["host"] for e in c.get("/v1/jobs/db/endpoints", via=server).get("endpoints", [])):
                listed.append(time.time() - died)
            time.sleep(0.2)

    for server in c.servers:
        threading.Thread(target=watch, args=(server,), daemon=True).start()
    time.sleep(3)
    for _ in range(0 if CONTROL else 4):
        leader = until(lambda: c.get("/v1/cluster").get("leader"), 30, "a leader")
        c.stop(leader)
        c.start(leader)
        until(lambda: not c.cli("cluster", "members", check=False).returncode, 30, "the members")
        time.sleep(8)
    time.sleep(25)
    if max(listed) > 23:
        return f"the dead host's endpoint was listed {max(listed):.0f} s after its death"


main(case)
