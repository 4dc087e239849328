"""RF5-4. A grpcio service is behind nginx. One client in five cancels its stream after the first message, well within the target, and those calls
count as failed. Control: the clients call the task directly. Needs nginx."""

import shutil
import sys
import time

import grpc
from lib import CONTROL, CannotJudge, S, figures, load, main, next_second, seen, serve, spawn, start, write

APP = """
import grpc, os, time
from concurrent import futures
def rows(request, context):
    yield b"A"
    while request == b"endless" and context.is_active(): time.sleep(0.02)
s = grpc.server(futures.ThreadPoolExecutor(32))
s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("s", dict(rows=grpc.unary_stream_rpc_method_handler(rows)))])
s.add_insecure_port("0.0.0.0:" + os.environ["PORT"]); s.start(); s.wait_for_termination()
"""
PROXY = "127.0.0.1:19501"
NGINX = """
daemon off; pid nginx.pid; error_log stderr crit; events {}
http {
    access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
    server { listen %s http2; keepalive_requests 100000; location / { grpc_pass %s; } }
}
"""


def case():
    if not shutil.which("nginx"):
        raise CannotJudge("needs nginx")
    start()
    task = "%s:%d" % serve("api", [sys.executable, write("app.py", APP)], "p99 under 300 ms at 20 rps")
    spawn(["nginx", "-e", "stderr", "-p", S.tmp, "-c", write("nginx.conf", NGINX % (PROXY, task))])
    rows = grpc.insecure_channel(task if CONTROL else PROXY).unary_stream("/s/rows")

    def ask(i):
        if i % 5:
            return list(rows(b"one"))
        call = rows(b"endless")
        next(call)
        call.cancel()

    list(rows(b"one", wait_for_ready=True, timeout=20))
    time.sleep(1)
    since = next_second()
    clients = seen(load(ask, 20, 20)[0], 0.3)
    if clients["errors"]:
        raise CannotJudge(f"clients saw errors: {clients}")
    got = figures("api", since)
    return got["errors"] < 4, f"clients: {clients}. Tailbound: {got}"


main(case)
