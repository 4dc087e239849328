"""A host reboots, and its hello is 3 s late at the leader, which is cut off from the relay. The leader lists its dead replica again
meanwhile, and followers, which hear the host, can for a moment. Control: the leader is not cut off. That moment can show even then."""

import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, ask, main, until


def cut(ip, seconds):
    rules = f"type filter hook input priority 0; ip daddr {ip} tcp dport 7403 drop; ip saddr {ip} tcp sport 7403 drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{ chain c {{ {rules} }}; }}", text=True, check=True)
    threading.Timer(seconds, subprocess.run, [["nft", "delete table ip cut"]]).start()


def listed(c, server):
    endpoints = c.get("/v1/jobs/web/endpoints", via=server).get("endpoints", [])
    return [int(e["address"].rsplit(":", 1)[1]) for e in endpoints if e["host"] == "h2"]


def case(c):
    def lists_the_dead(server):
        # The leader is judged only once a hello that was not held up would have reached it.
        time.sleep(1.5 if server == leader else 0)
        return until(lambda: any(ask(port, "pid") is None for port in listed(c, server)), 8, step=0.003)

    c.up(servers=3, hosts=2)
    job = c.store("web", replicas=2, spread="host")
    del job["volumes"]
    c.apply(job)
    for _ in range(3):
        until(lambda: any(ask(port, "pid") for port in listed(c, "s1")), 30, "the replica")
        time.sleep(3)
        leader = c.get("/v1/cluster")["leader"]
        c.stop("h2", how=signal.SIGKILL)
        c.teardown("h2")
        time.sleep(4)
        until(lambda: not any(listed(c, server) for server in c.servers), 10, "the endpoint to go")
        if not CONTROL:
            cut(c.ip(leader), 3)
        c.start("h2")
        with ThreadPoolExecutor() as pool:
            wrong = [server for server, did in zip(c.servers, pool.map(lists_the_dead, c.servers)) if did]
        if wrong:
            return f"{', '.join(wrong)} listed the dead replica again, and {leader} led"


main(case)
