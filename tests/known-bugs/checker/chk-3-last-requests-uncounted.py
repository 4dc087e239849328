"""CHK-3: what happens at a task's port in its last moments is not counted, so requests that a crash cuts off are no failures.

    sudo TAILBOUND_BIN=... ./chk-3-last-requests-uncounted.py [--graceful] [--control]

Five times, 40 requests are in flight when the process exits. With `--graceful` it first answers them, late. `--control` has it close
or answer the connections in the same way, and exit half a second later."""

import contextlib
import socket
import sys

from lib import CONTROL, Unjudged, main, now, say, sleep

GRACEFUL = "--graceful" in sys.argv
SOURCE = r"""
import os, socket, time
server, links = socket.create_server(("0.0.0.0", int(os.environ["PORT"])), backlog=99), []
while len(links) < 40:
    link = server.accept()[0]
    if b"/wait" in link.recv(4096): links.append(link)
    else: link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"); link.close()
time.sleep(0.3)
for link in links:
    if os.environ["ANSWER"]: link.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    link.close()
time.sleep(float(os.environ["LINGER"])); os._exit(1)
"""


def case(c):
    c.build(servers=1, hosts=1)
    began = int(now())
    ip, port = c.service(source=SOURCE, env=dict(ANSWER="1" * GRACEFUL, LINGER="0.5" if CONTROL else "0"))[0]["address"].split(":")

    def send(path):
        link = socket.create_connection((ip, int(port)), 3)
        link.sendall(b"GET %s HTTP/1.1\r\nHost: web\r\n\r\n" % path)
        return link

    def answered(link):
        with link, contextlib.suppress(OSError):
            return b" 200 " in link.recv(4096)

    good = bad = 0
    for _ in range(5):
        sleep(4)
        for _ in range(100):
            good += bool(answered(send(b"/ok")))
        sleep(0.5)
        got = [bool(answered(link)) for link in [send(b"/wait") for _ in range(40)]]
        if got != [GRACEFUL] * 40:
            raise Unjudged(f"the service answered {sum(got)} of 40")
        bad += 40
    sleep(14)
    windows = c.read("s1", f"/v1/jobs/web/latency?from={began}")["windows"]
    count, errors, missed = (
        sum(f(w) for w in windows) for f in (lambda w: w["count"], lambda w: w["errors"], lambda w: sum(t["missed"] for t in w["targets"]))
    )
    say(
        f"the client sent {good + bad}, of which {bad} {'were answered late' if GRACEFUL else 'were cut off'}; counted: {count}, {missed} missed, {errors} failed"
    )
    say([(w["start"] - began, w["count"], w["errors"], w["coverage"]) for w in windows if w["count"] or w["coverage"] < 1])
    say(c.cli("s1", "report", "web"))
    return (count, missed, errors) != (good + bad, bad, 0 if GRACEFUL else bad)


main(case)
