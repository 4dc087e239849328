"""CON-10. Port 80 is redirected to a task, in a conntrack zone, where the agent cannot look it up, as it cannot with BPF or IPVS.
Another machine's requests there all fail, and are missed. Control: there is no zone. Needs nftables."""

import os
import subprocess
import sys
import time

from lib import CONTROL, CannotJudge, figures, main, next_second, serve, spawn, start, until, write

APP = """
import http.server, os
class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_GET(self): self.send_response(500); self.send_header("Content-Length", 0); self.end_headers()
http.server.ThreadingHTTPServer(("0.0.0.0", int(os.environ["PORT"])), Handler).serve_forever()
"""
CLIENT = """
import http.client, time
for _ in range(50):
    link = http.client.HTTPConnection("10.9.0.1", 80, timeout=5); link.request("GET", "/")
    assert link.getresponse().status == 500
    link.close(); time.sleep(0.06)
"""
RULES = """
table ip case {
    chain in { type filter hook prerouting priority raw; iifname near %(zone)s; }
    chain out { type filter hook output priority raw; oifname near %(zone)s; }
    chain nat { type nat hook prerouting priority dstnat; tcp dport 80 redirect to %(port)d; }
}
"""


def case():
    start()
    _, port = serve("web", [sys.executable, write("app.py", APP)], "p99 under 300 ms at 20 rps")
    far = spawn(["unshare", "-n", "sleep", "300"]).pid
    until(lambda: os.readlink(f"/proc/{far}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "the client's namespace")
    there = ["nsenter", "-t", str(far), "-n"]
    subprocess.run(["ip", "link", "add", "near", "type", "veth", "peer", "far", "netns", str(far)], check=True)
    for prefix, device, address in (([], "near", "10.9.0.1/24"), (there, "far", "10.9.0.2/24")):
        subprocess.run([*prefix, "ip", "-batch", "-"], input=f"address add {address} dev {device}\nlink set {device} up\n", text=True, check=True)
    subprocess.run(["nft", "-f", "-"], input=RULES % dict(port=port, zone="accept" if CONTROL else "ct zone set 7"), text=True, check=True)

    def send():
        if subprocess.run([*there, sys.executable, "-c", CLIENT], check=False).returncode:
            raise CannotJudge("the redirect does not work")

    # The agent takes a moment to find a rule's port.
    send()
    time.sleep(1)
    since = next_second()
    send()
    told = figures("web", since)
    return told["errors"] + told["unread"] >= 45, f"50 requests failed; Tailbound has {told}"


main(case)
