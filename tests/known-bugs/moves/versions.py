"""Small jobs for the cases of versions and rollbacks."""

import json

from edge import get

WEB = r"""
import os,sys,http.server as h
if os.path.exists(os.environ.get("NEEDS_ABSENT","/nonexistent")) or os.environ["B"].startswith("bad"): sys.exit(1)
class H(h.BaseHTTPRequestHandler):
    def do_GET(s): b=os.environ["B"].encode(); s.send_response(200); s.send_header("Content-Length",len(b)); s.end_headers(); s.wfile.write(b)
    def log_message(*_): pass
h.ThreadingHTTPServer(("127.0.0.1",int(os.environ["PORT"])),H).serve_forever()
"""


def up(c, hosts=1, servers=1):
    for i in range(hosts):
        c.extra[f"h{i + 1}"] = ["--volume-dir", c.root / f"v{i}", "--drain-delay", "0s"]
    c.up(hosts=hosts, servers=servers)


def web(name, b, env={}, **f):
    return dict(name=name, command=["/usr/bin/python3", "-c", WEB], env=dict(B=b) | env, cpu=0.02, memory="48MiB", ready=dict(http="/")) | f


def batch(name, script, **f):
    return dict(name=name, command=["/bin/sh", "-c", script], tasks=1, cpu=0.02, memory="16MiB") | f


def serving(c, name):
    return sorted(get(("127.0.0.1", p))[1] for p in c.ports(name))


def folder(c, name, *jobs):
    (d := c.root / name).mkdir(exist_ok=True)
    for j in jobs:
        (d / f"{j['name']}.json").write_text(json.dumps(j))
    return d
