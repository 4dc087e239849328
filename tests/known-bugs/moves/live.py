"""live.py [first] [clean] [restart] [good] [ignore]: a version whose `live` check stops passing after 5 s."""

import signal
import threading
import time

from lib import say

APP = """
import os, signal, socket, time
e = os.environ
if e['TERM_'] == 'clean': signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
if e['TERM_'] == 'ignore': signal.signal(signal.SIGTERM, signal.SIG_IGN)
s = socket.create_server(('127.0.0.1', int(e['PORT']))); t = time.time()
while True:
    c, _ = s.accept()
    if time.time() - t > float(e['HANG']): time.sleep(9999)
    try:
        if c.recv(999): c.sendall(b'HTTP/1.1 200 X\\r\\nContent-Length: 0\\r\\nConnection: close\\r\\n\\r\\n')
    except OSError: pass
    c.close()
"""


def deploy(c, a):
    c.up()
    env = dict(TERM_=next((k for k in ("clean", "ignore") if k in a), "no"), HANG="9999")
    job = {
        "name": "w",
        "class": "reserved",
        "command": ["/usr/bin/python3", "-c", APP],
        "cpu": 0.1,
        "memory": "64MiB",
        "env": env,
        "live": dict(http="/", interval="2s", timeout="1s", failures=3),
    }
    if "default" in a:
        job["live"] = dict(http="/")
    if "first" not in a:
        c.apply(job, "--wait")

    def bounce():
        time.sleep(4)
        c.stop("h1", how=signal.SIGKILL)
        c.start("h1")

    def later():
        while not any(t["version"] == 2 and t["state"] == "running" for t in c.get("/v1/jobs/w").get("tasks", [])):
            time.sleep(0.2)
        bounce()

    if "restart" in a:
        threading.Thread(target=later, daemon=True).start()
    t = time.time()
    done = c.apply(job | dict(env=env | dict(HANG="9998" if "good" in a else "5")), "--wait", "--timeout", "100s", check=False, timeout=120)
    took = time.time() - t
    say(done.text)
    if not done.returncode and "good" not in a:
        time.sleep(60)
    say(c.cli("status", "w", check=False).text)
    say("RESULT exit", done.returncode, "after", round(took), [(t["version"], t["state"], t.get("restarts")) for t in c.get("/v1/jobs/w")["tasks"]])
    return done.returncode
