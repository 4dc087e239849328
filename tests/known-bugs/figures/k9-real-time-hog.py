"""K9. nginx serves 4 kB at 200 requests a second with a target of 25 ms, on a host whose one CPU a real-time thread takes for 75 ms of every 100. The client has other CPUs.
Requests come over a veth pair whose receiving is done by a kernel thread on the host's CPU (threaded NAPI), as ksoftirqd does for a busy NIC.
The client sends no TCP timestamps. Control: it does, and late requests are then unknown. Needs 3 CPUs, nginx and node."""

import ctypes
import fcntl
import os
import shutil
import socket
import struct
import subprocess
import sys
import time

from lib import CONTROL, CannotJudge, S, figures, main, next_second, runs, serve, spawn, start, state, tb, write

NGINX = """#!/bin/sh
head -c 4000 /dev/zero >page
echo "daemon off; master_process off; pid p; events {} http { access_log off; keepalive_requests 1000000; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
server { listen $PORT; root .; } }" >conf; exec %s -e stderr -p "$PWD" -c "$PWD/conf"
"""
HOG = """
import os, time
os.sched_setaffinity(0, [%d]); os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1)); end = time.time() + 32
while time.time() < end:
    t = time.time()
    while time.time() < t + 0.075: pass
    time.sleep(0.025)
"""
CLIENT = """
const http = require('http'), agent = new http.Agent({keepAlive: true}), port = +process.argv[2]; let sent = 0, done = 0, late = 0;
const timer = setInterval(() => {
  if (++sent == 5000) clearInterval(timer);
  const t = performance.now(); http.get({host: '10.9.0.1', port, agent, path: '/page'}, r => r.resume().on('end', () => { late += performance.now() - t > 25; if (++done == 5000) { console.log(late); process.exit() } }));
}, 5);
"""


def sh(c):
    subprocess.run(c, shell=True, check=True)


def feature(fd, name, command, on):
    value = ctypes.create_string_buffer(struct.pack("II", command, on))
    fcntl.ioctl(fd, 0x8946, struct.pack("16sP16x", name, ctypes.addressof(value)))


def case():
    cpus = sorted(os.sched_getaffinity(0))
    cpu = cpus[0]
    os.sched_setaffinity(0, cpus[:4])
    start("--host-cpus", str(cpu))
    os.sched_setaffinity(0, cpus[1:])
    _, port = serve("web", [write("n.sh", NGINX % (shutil.which("nginx") or "/usr/sbin/nginx"))], "p99 under 25 ms at 150 rps", cpu=0.2)
    far = spawn(["unshare", "-n", "sleep", "200"])
    time.sleep(0.5)
    there = "nsenter -t %d -n " % far.pid
    name = "fig%d" % os.getpid()
    sh(
        "ip link add name %s type veth peer name far netns %d; ip addr add 10.9.0.1/24 dev %s; ip link set %s up; %sip addr add 10.9.0.2/24 dev far; %sip link set far up"
        % (name, far.pid, name, name, there, there)
    )
    sh("%ssh -c 'echo %d >/proc/sys/net/ipv4/tcp_timestamps'" % (there, CONTROL))
    s = socket.socket()
    feature(s, name.encode(), 0x2C, 1)  # GRO on, which gives a veth a receive queue.
    subprocess.run(
        there.split()
        + [
            sys.executable,
            "-c",
            "import ctypes, fcntl, socket, struct; v = ctypes.create_string_buffer(struct.pack('II', 0x1f, 0)); s = socket.socket(); fcntl.ioctl(s, 0x8946, struct.pack('16sP16x', b'far', ctypes.addressof(v)))",
        ],
        check=True,
    )  # TSO off.
    os.mkdir(S.tmp + "/sys")
    sh("unshare -m sh -c 'mount -t sysfs none %s/sys && echo 1 >%s/sys/class/net/%s/threaded'" % (S.tmp, S.tmp, name))

    def comm(p):
        try:
            return open("/proc/%s/comm" % p).read()
        except OSError:
            return ""

    threads = [int(p) for p in os.listdir("/proc") if p.isdigit() and comm(p).startswith("napi/" + name + "-")]
    if not threads:
        raise CannotJudge("no threaded NAPI")
    for t in threads:
        os.sched_setaffinity(t, [cpu])
    time.sleep(6)  # The agent looks for new receiving threads every 5 s.
    spawn([sys.executable, "-c", HOG % cpu])
    since = next_second()
    states = []
    client = spawn(there.split() + ["node", write("c.js", CLIENT), str(port)], stdout=subprocess.PIPE)
    for _ in range(24):
        time.sleep(1)
        states.append(state("web"))
    why = [l for l in tb("status", "web")[1].splitlines() if l.startswith(("Why", "Measured"))]
    late = int(client.communicate(timeout=60)[0])
    told = figures("web", since)
    print("/latency:", told, "\nstates:", runs(states), "\n" + "\n".join(why))
    if late < 1000:
        raise CannotJudge("the client saw only %d late" % late)
    return told["over"] + told["unread"] >= 0.7 * late, "late: client %d of 5000; Tailbound has %s" % (late, told)


main(case)
