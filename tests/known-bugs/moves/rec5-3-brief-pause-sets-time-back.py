"""REC5-3. The relay sends at 60 kbit/s, and all servers are paused for 0.2 s now and then. Events are dated before the requests that caused them.
It is a race. Control: the same slow link, and no pause. Needs tc, with htb, tbf and u32."""

import signal
import subprocess
import threading
import time

from lib import CONTROL, CannotJudge, main

SLOW_RELAY = """
qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500
qdisc add dev lo parent 1:1 tbf rate 60kbit burst 8k latency 2500ms
filter add dev lo parent 1: protocol ip u32 match ip dport 7403 0xffff flowid 1:1
filter add dev lo parent 1: protocol ip u32 match ip sport 7404 0xffff flowid 1:1
"""


def case(c):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    c.up(servers=3, hosts=4)
    c.web()
    time.sleep(5)
    sent, over = {}, threading.Event()

    def write():
        while not over.wait(0.05):
            asked = time.time()
            status, body = c.api("PUT", "/v1/jobs/w", dict(command=["/bin/true"], tasks=1, schedule="0 0 29 2 *", env=dict(V=str(asked))))
            if status == 200:
                sent[body["index"]] = asked

    threading.Thread(target=write, daemon=True).start()
    for _ in range(3):
        subprocess.run(["tc", "-batch", "-"], input=SLOW_RELAY, text=True, check=True)
        time.sleep(4)
        for _ in range(4):
            for number, seconds in ((signal.SIGSTOP, 0.2), (signal.SIGCONT, 2)):
                for server in [] if CONTROL else c.servers:
                    c.signal(server, number)
                time.sleep(seconds)
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
        time.sleep(5)
    over.set()
    early = [sent[e["index"]] - e["time"] for e in c.get("/v1/events?job=w&limit=10000")["events"] if e["index"] in sent]
    if len(early) < 30:
        raise CannotJudge("too few writes")
    if max(early) > 0.3:
        return f"{sum(by > 0.3 for by in early)} of {len(early)} events are dated before their requests, by up to {max(early):.2f} s"


main(case)
