"""proof.py WAY OLD NEW LEAD [GAP] [good]. A pattern is PREFIX:CYCLE of x (500), s (slow) and . (200)."""

import threading
import time

from lib import CannotJudge, fetch, say, until

APP = """
import itertools, os, socket, time
e = os.environ
a, b = (e['NEW'] if e['V'] == '2' or e['TAILBOUND_HOST'] == 'h2' else e['OLD']).split(':')
codes = itertools.chain(a, itertools.cycle(b))
s = socket.create_server(('127.0.0.1', int(e['PORT'])))
while True:
    c, _ = s.accept()
    try:
        if c.recv(999):
            k = next(codes)
            if k == 's': time.sleep(.8)
            c.sendall(b'HTTP/1.1 %d X\\r\\nContent-Length: 0\\r\\nConnection: close\\r\\n\\r\\n' % (500 if k == 'x' else 200))
    except OSError: pass
    c.close()
"""


def replace(c, way, old, new, lead, gap=1, most=9999):
    c.up(hosts=2 if way == "drain" else 1)
    if way == "drain":
        c.cli("host", "drain", "h2")
    env = dict(OLD=old, NEW=new, V="1")
    job = dict(
        name="web",
        command=["/usr/bin/python3", "-c", APP],
        promise="p99 under 500 ms at 20 rps",
        cpu=0.1,
        memory="64MiB",
        ready=dict(tcp=True),
        env=env,
        replicas=1,
        max_replicas=1,
    )
    if way == "stop":
        job["replace"] = "stop-first"
    until(lambda: not c.apply(job, "--wait", check=False).returncode, 30, "admission", step=1)
    seen = {}

    def load():
        while True:
            for p in c.ports("web"):
                if len(seen.get(p, "")) < most or p == next(iter(seen)):
                    seen[p] = seen.get(p, "") + "x."[fetch(p)]
            time.sleep(gap - time.time() % gap)

    threading.Thread(target=load, daemon=True).start()
    time.sleep(lead)
    say(c.cli("status", "web", check=False).text)
    t = time.time()
    if way == "drain":
        c.cli("host", "undrain", "h2")
        done = c.cli("host", "drain", "h1", "--wait", "--timeout", "95s", check=False, timeout=120)
    else:
        done = c.apply(job | dict(env=env | dict(V="2")), "--wait", "--timeout", "95s", check=False, timeout=120)
    say(done.text)
    say(c.cli("status", "web", check=False).text)
    say("RESULT exit", done.returncode, "after", round(time.time() - t), list(seen.values()))
    if len(seen) < 2:
        raise CannotJudge("no successor")
    return done.returncode
