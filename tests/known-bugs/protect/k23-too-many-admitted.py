"""Idle services declare 0.25 cores and need 0.55 at their promised rate. More are admitted than a host of two cores can serve, and
promises break when their traffic comes. Control: they declare 0.75."""

import time

from lib import CONTROL, job, load, run, running, start, tb, until

SERVER = r"""
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    disable_nagle_algorithm, wbufsize = True, -1
    def do_GET(self):
        end = time.thread_time() + 0.011
        while time.thread_time() < end: pass
        self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
    def log_message(self, *a): pass
http.server.HTTPServer.request_queue_size = 1024
http.server.HTTPServer(("0.0.0.0", int(os.environ["PORT"])), Handler).serve_forever()
"""


def case():
    start(cpus=2)
    web = {"command": ["python3", "-c", SERVER], "promise": "p99 under 1 s at 50 rps", "cpu": 0.75 if CONTROL else 0.25, "memory": "64MiB"}
    admitted = [name for name in "abcdefg" if tb("apply", "-", job=web | {"name": name})[0] == 0]
    until(lambda: all(task["ready"] for name in admitted for task in running(name) or [{"ready": False}]), 60, "the services")
    for name in admitted:
        load(name, 50)
    time.sleep(30)
    broken = [name for name in admitted if job(name)["promise_state"] == "broken"]
    return bool(broken), f"{len(admitted)} were admitted, and {len(broken)} are broken"


run(case)
