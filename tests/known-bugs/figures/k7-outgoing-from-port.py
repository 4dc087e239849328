"""K7. A promised worker listens on nothing, and sends spans of 1 ms. Another program's outgoing connection has the worker's PORT as its source port, and asks its own server
something every 300 ms. The port is bound by hand, in place of an ephemeral range that overlaps `--ports`. Then the agent is restarted, so the connection is older than the watch.
Control: the connection has another source port."""

import socket
import sys
import threading
import time

from lib import CONTROL, figures, main, next_second, restart_agent, runs, start, state, tb, until, write

WORKER = """
import http.client, json, os, time, urllib.parse
url = urllib.parse.urlparse(os.environ["OTEL_EXPORTER_OTLP_ENDPOINT"]); key, token = os.environ["OTEL_EXPORTER_OTLP_HEADERS"].split("=", 1)
print("PORT", os.environ["PORT"], flush=True)
while True:
    t = time.time_ns(); spans = [dict(traceId=os.urandom(16).hex(), spanId=os.urandom(8).hex(), name="work", kind=2, startTimeUnixNano=str(t - 10**6), endTimeUnixNano=str(t)) for _ in range(5)]
    try:
        c = http.client.HTTPConnection(url.hostname, url.port)
        c.request("POST", "/v1/traces", json.dumps(dict(resourceSpans=[dict(scopeSpans=[dict(spans=spans)])])), {"Content-Type": "application/json", key: token}); c.getresponse().read()
    except OSError: pass
    time.sleep(0.1)
"""


def case():
    start()
    tb("apply", "-", job=dict(name="worker", command=[sys.executable, write("w.py", WORKER)], promise="p99 under 50 ms at 40 rps", cpu=0.25))
    port = int(until(lambda: tb("logs", "worker")[1].partition("PORT ")[2].split(), 20, "the worker")[0])
    listener = socket.create_server(("127.0.0.1", 0))
    out = socket.create_connection(listener.getsockname(), source_address=("127.0.0.1", 0 if CONTROL else port))
    far = listener.accept()[0]

    def talk():
        while True:
            out.sendall(b"a question\n")
            far.recv(99)
            far.sendall(b"an answer\n")
            out.recv(99)
            time.sleep(0.3)

    threading.Thread(target=talk, daemon=True).start()
    time.sleep(14)
    since = next_second()
    restart_agent()
    states = []
    for _ in range(16):
        time.sleep(1)
        states.append(state("worker"))
    told = figures("worker", since)
    print("/latency:", told, "\nstates:", runs(states))
    return told["source"] == "spans" and told["over"] == 0, "every span took 1 ms; Tailbound has %d late, the longest %s ms, source %s" % (
        told["over"],
        told["max_ms"],
        told["source"],
    )


main(case)
