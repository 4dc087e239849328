"""Two of the four hosts of a promised job with volumes die together. 10 s after they are lost and withdrawn the only relay is stopped, and the dead
replicas are listed again. Control: the relay runs on."""

import signal
import threading
import time

from lib import CONTROL, CannotJudge, fetch, main, until

DEAD = {"h1", "h2"}


def case(c):
    def listed():
        return {endpoint["host"] for endpoint in c.endpoints("db")}

    def send(port):
        while True:
            fetch(port)
            time.sleep(0.07)

    c.up(hosts=4)
    command = ["/bin/sh", "-c", "exec /usr/bin/python3 -m http.server $PORT"]
    c.apply(c.store(replicas=4, command=command, cpu=0.3, promise="p99 under 900 ms at 40 rps"), "--wait")
    until(lambda: listed() == set(c.hosts), 30, "a replica on each host")
    # Hosts that fall silent together are withdrawn only if traffic has shown that the others are enough.
    for port in c.ports("db"):
        threading.Thread(target=send, args=(port,), daemon=True).start()
    time.sleep(10)
    c.stop(*DEAD, how=signal.SIGKILL)
    for host in DEAD:
        c.teardown(host)
    until(lambda: {host["name"] for host in c.get("/v1/hosts")["hosts"] if host["state"] == "lost"} == DEAD, 60, "the hosts to be lost")
    until(lambda: not listed() & DEAD, 10, "the withdrawal")
    time.sleep(10)
    if listed() != set(c.hosts) - DEAD:
        raise CannotJudge("the list is wrong before the relay stops")
    if not CONTROL:
        c.stop("r1")
    if again := until(lambda: listed() & DEAD, 15):
        return f"{sorted(again)} are listed again"


main(case)
