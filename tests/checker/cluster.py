"""A real cluster: one network namespace for each node, and one ext4 (an image in memory) for each server and host.

It runs inside the private network and mount namespaces that main.py makes.
"""

import contextlib
import fcntl
import glob
import http.client
import itertools
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

from record import Json

T = TypeVar("T")
HUB = "198.18.77.254"
GATEWAY = ("127.0.0.1", 8080)

ENV = {"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}  # nothing of anyone else's cluster

NO_ANSWER, NOT_SENT = 0, -1

now = time.time


def sh(*argv: Any, check: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([str(a) for a in argv], env=ENV, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    if check and done.returncode:
        raise RuntimeError(f"{argv}: {done.stderr.strip()}")
    return done


def until(test: Callable[[], T], seconds: float, step: float = 0.1) -> T:
    end = now() + seconds
    while not (got := test()) and now() < end:
        time.sleep(step)
    return got


class Log:
    def __init__(self, path: Path) -> None:
        self.fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def __call__(self, type: str, **fields: Any) -> None:
        os.write(self.fd, (json.dumps(dict(type=type, **fields)) + "\n").encode())


class Node:
    holder: subprocess.Popen[bytes]  # keeps its network namespace alive
    process: subprocess.Popen[bytes]

    def __init__(self, name: str, role: str, last: int, root: Path) -> None:
        self.name, self.role, self.ip = name, role, f"198.18.77.{last}"
        self.disk, self.image, self.boot = root / name, root / f"{name}.img", root / f"{name}.boot"
        self.data = self.disk / "data"
        self.ns = ""  # its network namespace, once that is made
        self.tag = ""  # the name that a host gives its task folder and cgroups
        self.wanted = False  # whether its process should be running
        self.frozen = False


class Cluster:
    def __init__(self, binary: str, root: Path, out: Path, cpus: list[int], servers: int, log: Log) -> None:
        self.bin, self.root, self.out, self.log, self.ids = binary, root, out, log, itertools.count()
        self.servers, self.relays = [f"s{i + 1}" for i in range(servers)], ["r1", "r2", "r3"]  # r3 is beneath the other two
        self.guards, self.workers, self.stores = ["g1", "g2"], ["w1", "w2", "w3"], ["d1", "d2", "d3"]
        self.hosts = self.guards + self.workers + self.stores
        self.faketime = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
        self.nodes = {
            n: Node(n, role, base + i, root)
            for names, role, base in ((self.servers, "server", 1), (self.relays, "relay", 11), (self.hosts, "agent", 21))
            for i, n in enumerate(names)
        }
        self.all_cpus, self.control = cpus, cpus[:-2]  # the last two are the hogs'
        self.cpus = {"g1": cpus[-2:-1], "g2": cpus[-1:]} | {w: cpus[-4:-2] for w in self.workers} | {d: cpus[:2] for d in self.stores}
        self.local, self.token, self.destroyed = threading.local(), "", False
        self.epochs: set[tuple[str, str | None]] = set()  # each server, with each epoch that it has answered in

    def build(self) -> None:
        sh("ip", "link", "set", "lo", "up")
        sh("ip", "link", "add", "name", "hub", "type", "bridge")
        sh("ip", "addr", "add", HUB + "/24", "dev", "hub")
        sh("ip", "link", "set", "hub", "up")
        mine = os.readlink("/proc/self/ns/net")
        for n in self.nodes.values():
            n.holder = subprocess.Popen(["unshare", "-n", "sleep", "7200"], env=ENV)
            assert until(lambda: os.readlink(f"/proc/{n.holder.pid}/ns/net") != mine, 5, 0.01)
            n.ns = os.readlink(f"/proc/{n.holder.pid}/ns/net")
            sh("ip", "link", "add", "name", "v" + n.name, "type", "veth", "peer", "name", "eth0", "netns", n.holder.pid)
            sh("ip", "link", "set", "v" + n.name, "master", "hub", "up")
            self.inside(n.name, "sh", "-c", f"ip link set lo up; ip addr add {n.ip}/24 dev eth0; ip link set eth0 up")
            n.disk.mkdir()
            self.set_clock(n.name, 0)
            n.boot.write_text(f"{uuid.uuid4()}\n")
            if n.role != "relay":
                self.format(n.name)
                self.mount(n.name)
        (self.root / "sys").mkdir()
        first = self.nodes["s1"]
        self.inside("s1", self.bin, "server", "--init-only", "--servers", len(self.servers), *self.flags("s1"))
        self.token = (first.data / "admin.token").read_text().strip()
        shutil.copy(first.data / "ca.pem", self.root / "ca.pem")
        self.tls = ssl.create_default_context(cafile=self.root / "ca.pem")
        self.start("s1")
        assert until(lambda: self.join_token("s2", "s1"), 20), "the first server gives no join token"
        self.expect_alone("recovery", "s1", self.token)
        for name in list(self.nodes)[1:] + ["s1"]:
            assert until(lambda: self.join_token(name, "s1"), 20), f"no join token for {name}"
            if name != "s1":
                self.start(name)
        assert until(self.whole, 60), "the cluster did not form"

    def expect_alone(self, promise: str, via: str, token: str | None) -> None:
        status = self.call(via, "PUT", "/v1/secrets/alone", dict(value="x"), token=token)[0]
        self.log("expect", promise=promise, what=f"a write to {via}, before any other server has joined it", want=503, got=status, t=now())

    def join_token(self, name: str, via: str, token: str | None = None) -> bool:
        """A job with secrets heeds only the labels that a host's join token gives."""
        labels = {"role": name[0]} if name in self.hosts else {}
        role = self.nodes[name].role if name in self.nodes else "gateway"
        status, body = self.call(via, "POST", "/v1/join-tokens", dict(role=role, name=name, labels=labels, ttl_seconds=7200), token=token)
        if status // 100 == 2:
            (self.root / f"{name}.token").write_text(body["token"])
        return status // 100 == 2

    def enter(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.nodes[name].holder.pid}/ns/net"]

    def inside(self, name: str, *argv: Any, **how: Any) -> subprocess.CompletedProcess[str]:
        return sh(*self.enter(name), *argv, **how)

    def addresses(self, names: list[str], port: int, scheme: str = "") -> str:
        return ",".join(f"{scheme}{self.nodes[n].ip}:{port}" for n in names)

    def flags(self, name: str) -> list[Any]:
        n = self.nodes[name]
        own: dict[str, list[Any]] = {
            "server": ["--advertise", n.ip],
            "relay": ["--parent", self.addresses(self.relays[:2], 7404)] if name == "r3" else ["--server", self.addresses(self.servers, 7403)],
            "agent": [
                "--relays",
                self.addresses(self.relays, 7404),
                "--cpus",
                ",".join(map(str, self.cpus.get(name, []))),
                "--memory",
                "1GiB",
                "--advertise",
                n.ip,
                "--task-dir",
                n.disk / "tasks",
                "--volume-dir",
                n.disk / "volumes",
                "--label",
                f"role={name[0]}",
            ]
            + (["--shape", "eth0", "--shape-mbit", "1000"] if name in self.guards else []),
        }
        return ["--name", name, "--data-dir", n.data, *own[n.role]]

    def start(self, name: str) -> None:
        if self.destroyed:
            return
        n, token = self.nodes[name], self.root / f"{name}.token"
        argv = [self.bin, n.role, *self.flags(name)]
        if token.exists():
            argv += ["--join", self.addresses(self.servers, 7401, "https://"), "--join-token-file", token]
        if n.role == "agent":  # its own boot id and its own view of the interfaces, as on a machine of its own
            s = self.root / "sys"
            argv = [
                "taskset",
                "-c",
                ",".join(map(str, sorted({*self.control, *self.cpus[name]}))),
                "unshare",
                "-m",
                "--propagation",
                "slave",
                "sh",
                "-ec",
                f"mount --bind {n.boot} /proc/sys/kernel/random/boot_id; mount -t sysfs sysfs {s}; mount --bind {s}/class/net /sys/class/net;"
                f'mount --bind {s}/devices/virtual/net /sys/devices/virtual/net; exec "$@"',
                "sh",
                *argv,
            ]
        elif self.faketime:  # not agents: their tasks' spans and the kernel's packets would keep the true time
            argv = [
                "env",
                f"LD_PRELOAD={self.faketime}",
                f"FAKETIME_TIMESTAMP_FILE={self.root}/{name}.clock",
                "FAKETIME_CACHE_DURATION=1",
                "DONT_FAKE_MONOTONIC=1",
                "NO_FAKE_STAT=1",
                *argv,
            ]
        with open(self.out / f"{name}.log", "ab") as log:
            n.process = subprocess.Popen(
                [*self.enter(name), *map(str, argv)], env=ENV, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        n.wanted = True

    @contextlib.contextmanager
    def gateway(self, name: str, *flags: Any) -> Iterator[subprocess.Popen[bytes]]:
        """Runs beside the clients, with the join token of that name."""
        argv = [self.bin, "gateway", "--name", name, "--data-dir", self.root / name, "--relays", self.addresses(self.relays, 7404), *flags]
        argv += ["--join", self.addresses(self.servers, 7401, "https://"), "--join-token-file", self.root / f"{name}.token"]
        argv += ["--http", "%s:%d" % GATEWAY, "--https", f"{GATEWAY[0]}:8443"]
        with open(self.out / f"{name}.log", "ab") as log:
            process = subprocess.Popen(list(map(str, argv)), env=ENV, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            yield process
        finally:
            process.terminate()
            process.send_signal(signal.SIGCONT)
            process.wait(30)

    def set_clock(self, name: str, seconds: int) -> None:
        """The wall clock of that process alone. It takes effect within a second."""
        (new := self.root / f"{name}.clock.new").write_text(f"{seconds:+d}\n")
        new.replace(self.root / f"{name}.clock")

    def kill(self, name: str, number: int = signal.SIGKILL) -> None:
        n = self.nodes[name]
        n.wanted = False
        n.process.send_signal(number)
        n.process.wait(30)

    def members(self, name: str) -> list[int]:
        """The live processes in a node's namespace. All descend from this program."""
        n, found = self.nodes[name], []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/ns/net") == n.ns and int(pid) != n.holder.pid:
                    found.append(int(pid))
        return found

    def helper(self, name: str, command: str) -> int | None:
        """The process on that host that runs this subcommand. A task has its keeper's command line until it starts, so the oldest counts."""
        found = []
        for pid in self.members(name):
            with contextlib.suppress(OSError):
                if command.encode() in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                    found.append((int(Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[19]), pid))
        return min(found)[1] if found else None

    def wipe_processes(self, name: str) -> None:
        """Ends everything on a host, and removes that host's own cgroups, as a reboot does."""
        groups = [d for top in self.cgroups(name) for d, _, _ in os.walk(top, topdown=False)]

        def gone() -> bool:
            for pid in (left := self.members(name)):
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
            for d in groups:
                with contextlib.suppress(OSError), open(d + "/freezer.state", "r+") as f:
                    f.write("THAWED")
            return not left

        until(gone, 10, 0.02)
        for d in groups:
            with contextlib.suppress(OSError):
                until(lambda: not open(d + "/cgroup.procs").read(), 1, 0.01)
                os.rmdir(d)

    def cgroups(self, name: str) -> list[str]:
        n = self.nodes[name]
        with contextlib.suppress(OSError, ValueError):
            n.tag = min(os.listdir(n.disk / "tasks")).removesuffix(".volumes")
        if not n.tag.startswith(name + "-"):
            return []
        mine = {line.strip().split(":", 2)[2].rstrip("/") for line in open("/proc/self/cgroup")}
        return sorted({d for m in mine for top in ("/sys/fs/cgroup", "/sys/fs/cgroup/*") for d in glob.glob(f"{top}{m}/tailbound-{n.tag}*")})

    # Disks

    def format(self, name: str) -> None:
        n = self.nodes[name]
        n.image.unlink(missing_ok=True)
        with open(n.image, "wb") as f:
            f.truncate(320 << 20)
        sh("mkfs.ext4", "-q", "-m0", "-b4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", n.image)

    def mount(self, name: str) -> None:
        sh("mount", "-o", "loop", self.nodes[name].image, self.nodes[name].disk)

    def unmount(self, name: str) -> None:
        n = self.nodes[name]
        assert until(lambda: sh("umount", n.disk, check=False).returncode == 0, 10), f"cannot unmount {name}"
        until(lambda: not sh("losetup", "-j", n.image).stdout, 3, 0.02)

    def ioctl(self, name: str, number: int, value: int = 0) -> None:
        disk = self.nodes[name].disk
        assert os.path.ismount(disk)  # never the machine's own file system
        fd = os.open(disk, os.O_RDONLY)
        try:
            fcntl.ioctl(fd, number, struct.pack("I", value))
        finally:
            os.close(fd)

    def cut_power(self, name: str) -> None:
        self.ioctl(name, 0x8004587D, 2)  # EXT4_IOC_SHUTDOWN, flushing nothing

    def freeze(self, name: str) -> None:
        self.nodes[name].frozen = True
        self.ioctl(name, 0xC0045877)

    def thaw(self, name: str) -> None:
        self.ioctl(name, 0xC0045878)
        self.nodes[name].frozen = False

    # Requests

    def call(
        self, via: str, method: str, path: str, body: Json | None = None, headers: dict[str, str] | None = None, timeout: float = 6.5, token: str | None = None
    ) -> tuple[int, Json]:
        """One attempt on one server."""
        t0 = now()
        links = self.local.__dict__.setdefault("links", {})
        link, used, process = links.pop(via, (None, 0, None))
        try:
            if not link or now() - used > 20 or process is not self.nodes[via].process:
                process, link = self.nodes[via].process, http.client.HTTPSConnection(self.nodes[via].ip, 7401, context=self.tls, timeout=min(timeout, 2))
                link.connect()
        except OSError:
            return NOT_SENT, {}
        try:
            link.sock.settimeout(timeout)
            link.request(
                method, path, None if body is None else json.dumps(body).encode(), {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
            )
            reply = link.getresponse()
            text = reply.read()
        except (OSError, http.client.HTTPException):
            link.close()
            return NO_ANSWER, {}
        if reply.status == 200 and path not in ("/metrics", "/v1/health") and (via, epoch := reply.getheader("Tailbound-Epoch")) not in self.epochs:
            self.epochs.add((via, epoch))
            self.log("epoch", via=via, t=now(), epoch=epoch, path=path)
        if reply.status == 429:
            self.log("busy", via=via, path=path, t0=t0, t1=now(), retry_after=reply.getheader("Retry-After"))
        if link.sock:
            links[via] = (link, now(), process)
        if (at := text.find(b"sEcReT-")) >= 0 and "snapshot" not in path:
            self.log("leak", path=path, t=now(), text=text[max(0, at - 80) : at + 80].decode(errors="replace"))
        try:
            return reply.status, json.loads(text)
        except ValueError:
            return reply.status, {"text": text[: None if path == "/metrics" else 200].decode(errors="replace")}

    def cli(self, *words: Any) -> subprocess.CompletedProcess[str]:
        env = ENV | dict(TAILBOUND_ADDR=self.addresses(self.servers, 7401, "https://"), TAILBOUND_TOKEN=self.token, TAILBOUND_CACERT=str(self.root / "ca.pem"))
        return subprocess.run([self.bin, *map(str, words)], env=env, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=60)

    def leader(self) -> str:
        def ask() -> str | None:
            for s in self.servers:
                status, body = self.call(s, "GET", "/v1/cluster", timeout=1)
                if status == 200:
                    return str(body["leader"])
            return None

        return until(ask, 20) or self.servers[0]

    def servers_whole(self) -> bool:
        for s in self.servers:
            status, body = self.call(s, "GET", "/v1/cluster", timeout=1)
            if status != 200 or sum(m["voter"] for m in body["members"]) != len(self.servers):
                return False
            if self.call(s, "GET", "/v1/health", timeout=1)[1].get("hold", True):
                return False
        return True

    def fresh(self, hosts: list[str] | None = None) -> bool:
        for s in self.servers:
            status, body = self.call(s, "GET", "/v1/hosts", timeout=1)
            if status == 200:
                return {h["name"] for h in body["hosts"] if h["state"] != "lost" and (h["measurement_age_ms"] or 9e9) < 2500} >= set(hosts or self.hosts)
        return False

    def whole(self) -> bool:
        return self.servers_whole() and self.fresh()

    def destroy(self) -> None:
        self.destroyed = True
        built = [n for n in self.nodes.values() if n.ns]
        for n in built:
            if n.frozen:
                with contextlib.suppress(Exception):
                    self.thaw(n.name)
            if hasattr(n, "process"):
                n.wanted = False
                n.process.kill()
        for n in built:
            self.wipe_processes(n.name)
            n.holder.kill()
            sh("umount", "-l", n.disk, check=False)
