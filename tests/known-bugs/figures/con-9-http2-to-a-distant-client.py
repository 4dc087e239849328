"""A client 60 ms away fetches 40 files of 10 kB at once over HTTP/2, from an idle Node.js service with a target of 100 ms. TCP's slow start
holds the replies back, and their latency is unknown, so the healthy service is not measured. Control: the same 400 kB as one reply."""

import os
import shutil
import subprocess
import sys
import time

from lib import CONTROL, CannotJudge, figures, main, next_second, runs, serve, spawn, start, state, until, write

SERVER = "require('http2').createServer((q, r) => r.end(Buffer.alloc(1000 * q.url.slice(1)))).listen(process.env.PORT)"
CLIENT = """
(async () => {
  for (let i = 0; i < 40; i++) {
    const c = require('http2').connect('http://10.9.0.1:' + process.argv[2], {settings: {initialWindowSize: 1 << 24}});
    await new Promise(f => c.on('connect', f));
    c.setLocalWindowSize(1 << 24);
    const sizes = process.argv[3] == '1' ? [400] : Array(40).fill(10);
    await Promise.all(sizes.map(n => new Promise(f => c.request({':path': '/' + n}).resume().on('end', f))));
    c.close();
  }
})()
"""
# Carries packets between two TUN devices, in order, in 30 ms each way.
DELAY_LINE = """
import collections, fcntl, os, select, struct, time
def tun(name):
    fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name, 0x1001))
    return fd
a, b, queue = tun(b"v0"), tun(b"v1"), collections.deque()
while True:
    for fd in select.select([a, b], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1)[0]:
        try:
            for _ in range(64): queue.append((time.monotonic() + 0.03, a + b - fd, os.read(fd, 2000)))
        except OSError: pass
    while queue and queue[0][0] <= time.monotonic():
        try: os.write(*queue.popleft()[1:])
        except OSError: pass
"""


def far():
    """The prefix of a command that runs 60 ms away, where this host is 10.9.0.1."""
    pid = spawn(["unshare", "-n", "sleep", "900"]).pid
    spawn([sys.executable, "-c", DELAY_LINE])
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "the namespace")
    until(lambda: subprocess.run(["ip", "link", "show", "v1"], capture_output=True).returncode == 0, 10, "the delay line")
    there = ["nsenter", "-t", str(pid), "-n"]
    subprocess.run(["sh", "-ec", f"ip link set v1 txqueuelen 9000 netns {pid}; ip addr add 10.9.0.1/24 dev v0; ip link set v0 txqueuelen 9000 up"], check=True)
    subprocess.run([*there, "sh", "-ec", "ip addr add 10.9.0.2/24 dev v1; ip link set v1 up"], check=True)
    return there


def case():
    if not (node := shutil.which("node")):
        raise CannotJudge("it needs Node.js")
    start()
    there = far()
    _, port = serve("web", [node, "-e", SERVER], "p99 under 100 ms at 500 rps")
    since, states = next_second(), []
    client = spawn([*there, node, write("client.js", CLIENT), str(port), str(int(CONTROL))])
    while client.poll() is None:
        time.sleep(1)
        states.append(state("web"))
    if client.returncode:
        raise CannotJudge("the client failed")
    told = figures("web", since, 3)
    return (told["unread"] or 0) < told["count"], f"{runs(states)}; {told}"


main(case)
