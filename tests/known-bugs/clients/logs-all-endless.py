"""`logs JOB --all` does not end while the job keeps writing. The client is 20 ms from the server, and each of three replicas
writes 200 lines a second. --control: they write for 3 s and then fall quiet."""

import socket
import threading
import time

from lib import CONTROL, PYTHON, S, cluster, main, must, tb

APP = """
import sys, time
for n in range(int(sys.argv[1])):
    print("GET /item/%d 200" % n, flush=True); time.sleep(0.005)
time.sleep(600)
"""


def distant(target, port):
    listener = socket.create_server(("127.0.0.1", port))

    def pump(source, sink, delay):
        try:
            while data := source.recv(1 << 20):
                time.sleep(delay)
                sink.sendall(data)
        except OSError:
            pass

    def run():
        while True:
            client, server = listener.accept()[0], socket.create_connection(target)
            for ends in (client, server, 0.02), (server, client, 0):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=run, daemon=True).start()


def case():
    cluster(1, 1, 1)
    must(
        "apply",
        "-",
        "--wait",
        job={"name": "shop", "replicas": 3, "cpu": 0.1, "memory": "64MiB", "command": [PYTHON, "-c", APP, "600" if CONTROL else "1000000000"]},
    )
    time.sleep(4)
    distant(("127.0.0.1", int(S.apis[0].rsplit(":", 1)[1])), 7401)
    began = time.time()
    code, out, _ = tb("logs", "shop", "--all", timeout=60, env={"TAILBOUND_ADDR": "http://127.0.0.1:7401"})
    return code is None, "`logs --all` %s after %.1f s, with %d lines" % (
        "still ran" if code is None else "exited with %d" % code,
        time.time() - began,
        out.count("\n"),
    )


main(case)
