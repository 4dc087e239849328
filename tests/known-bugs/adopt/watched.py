"""Runs `tailbound watch` inside the namespace and folder of lib.py. Needs root and node."""

import contextlib
import http.client
import json
import os
import socket
import subprocess
import threading
import time
import urllib.request

from lib import BIN, ENV, CannotJudge, S, get, node, path, read, spawn, until, write

# GET /N answers after N ms, and GET /fail with 500.
SITE = """const listen = port => require("http").createServer((request, answer) => setTimeout(() => {
  answer.statusCode = request.url == "/fail" ? 500 : 200; answer.end() }, +request.url.slice(1) || 0)).listen(port, "127.0.0.1");
"""


def start_watch(*flags):
    S.children.append(
        subprocess.Popen(
            [BIN, "watch", "--promise", "p99 under 100 ms at 500 rps", "--json", "--state-dir", path("state"), *map(str, flags)],
            env=ENV,
            stdout=open(path("watch.json"), "w"),
            stderr=open(path("watch.log"), "w"),
        )
    )
    until(lambda: read(path("watch.json")), 20, "the watch")
    return S.children[-1]


def last_report():
    return json.loads([it for it in read(path("watch.json")).splitlines() if it.endswith("}") and '"total"' in it][-1])


def end_watch(watch):
    watch.terminate()
    return watch.wait(20), last_report()


def is_open(port):
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 1):
        return True


def put(file, value):
    with open(file, "wb", 0) as it:
        it.write(str(value).encode())


@contextlib.contextmanager
def cgroup_v1():
    """One cgroup beneath this process's own, as {controller: folder}. On leaving, the case's processes are killed and it is removed."""
    own = {it: line.split(":", 2)[2] for line in read("/proc/self/cgroup").splitlines() for it in line.split(":")[1].split(",")}
    wanted = ("cpu", "cpuacct", "freezer")
    if not all(it in own for it in wanted) or len({own[it] for it in wanted}) > 1:
        raise CannotJudge("it needs cgroup v1, and one place in three hierarchies")
    folders = {it: "/sys/fs/cgroup/%s%s/%s" % (it, own[it].rstrip("/"), os.path.basename(S.tmp)) for it in wanted}
    for it in folders.values():
        os.makedirs(it, exist_ok=True)
    try:
        yield folders
    finally:
        for child in reversed(S.children):
            child.terminate()
            put(folders["freezer"] + "/freezer.state", "THAWED")
            child.wait(20)
        for top in folders.values():
            for folder, _, _ in os.walk(top, topdown=False):
                os.rmdir(folder)


def inside(folders):
    return ["/bin/sh", "-c", "".join("echo $$ > %s/cgroup.procs; " % it for it in folders.values()) + 'exec "$@"', "sh"]


def make_late():
    """Sends late requests to port 8080 until the case ends."""

    def one():
        with contextlib.suppress(OSError, http.client.HTTPException):
            get(("127.0.0.1", 8080), "/180")

    def send():
        while True:
            threading.Thread(target=one, daemon=True).start()
            time.sleep(0.03)

    threading.Thread(target=send, daemon=True).start()


def scrape(port):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:%d/metrics" % port, timeout=5) as page:
        return page.read().decode()


def start_site():
    spawn("site", node(), write("site.js", SITE + "listen(8080)"))
    until(lambda: is_open(8080), 10, "the service")
