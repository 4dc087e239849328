"""Clients that submit jobs, deploy, use tokens and secrets, and read events and latency."""

import hashlib
import itertools
import random
import uuid
from functools import partial
from time import sleep
from typing import Any

import task
from cluster import HUB, NO_ANSWER, NOT_SENT, now, until
from record import Json, ok

from clients.base import MIB, Client
from clients.observers import sink, timed_traffic, traffic, witness

PROMISE = f"p99 under {task.TARGET_MS} ms at 400 rps"

QUOTA = (40, 32)  # the millicores and MiB of the team `q`


class JobClients(Client):
    secret = ""  # the last value that was acknowledged
    turn = -1  # of `deploy`
    deployed = -1  # the last turn that rolled out a new version

    def web(self, tag: str, *flags: str) -> Json:
        return dict(
            command=["tailbound", "lab", "service", *flags],
            promise="p99 under 400 ms at 100 rps",
            replicas=3,
            cpu=0.1,
            memory=48 * MIB,
            require={"role": "w"},
            ready={"http": "/ready"},
            env={"V": tag},
        )

    def begin(self) -> None:
        c = self.c
        for body, *args in ((witness, c), (sink,), (traffic, c), (timed_traffic, c)):
            self.fork(body, *args)
        start = int(now()) + 16
        self.epochs = {"g1": start, "g2": start + task.PERIOD // 2}
        small, w = dict(cpu=0.05, memory=48 * MIB), {"require": {"role": "w"}}
        jobs = {
            "web": self.web("good-0"),
            "counter": small | dict(command=self.program("export"), promise=PROMISE, replicas=2, require={"role": "g"}),
            "anchor": {"class": "reserved"} | w | dict(command=self.program("hold", 48), replicas=2, cpu=0.05, memory=64 * MIB),
            "filler": w | dict(command=self.program("hold", 100), replicas=3, cpu=0.01, memory=300 * MIB),
            "cron-short": small | w | dict(command=self.program("batch", 1), tasks=2, schedule="* * * * *"),
            "cron-long": small | dict(command=self.program("batch", 75), tasks=1, schedule="* * * * *", require={"role": "g"}),
        }
        for g in c.guards:
            jobs[f"victim-{g}"] = small | dict(command=self.program("export", self.epochs[g]), promise=PROMISE, require={"host": g})
            for kind, pacing in (("cpu", "steady"), *itertools.product(("disk", "net"), ("steady", "catchup"))):
                jobs[f"hog-{kind}-{pacing}-{g}"] = small | dict(command=self.program("hog", kind, pacing, HUB), require={"host": g})
        for name, job in jobs.items():
            assert ok((got := self.surely(lambda: self.put("base", name, job), 15))[0]), (name, got)
        assert ok((got := self.surely(lambda: self.write("team", "PUT", "/v1/teams/q", dict(cpu=QUOTA[0] / 1000, memory=QUOTA[1] * MIB)), 15))[0]), got
        until(lambda: self.get("/v1/jobs/web")[1]["rollout"]["state"] == "complete", 20, 0.5)
        self.good = self.earlier = "good-0"
        self.versions: dict[str, int] = {}
        for step, pause, count in (
            (self.register, 0.1, 8),
            (self.contend, 0.5, 5),
            (self.probe, 0.4, 3),
            (self.fill_quota, 1.0, 3),
            (self.once, 1.0, 3),
            (self.batch, 5, 1),
            (self.watch_batch, 0.5, 1),
            (self.tokens, 0.5, 2),
            (self.secrets, 1, 1),
            (self.deploy, 2, 1),
            (self.watch_web, 0.5, 1),
            (self.events, 0.3, 1),
            (self.hosts, 0.3, 2),
            (self.latency, 0.7, 2),
            (self.exits, 0.3, 1),
        ):
            self.loop(step, pause, count)
        for s in c.servers:
            self.loop(partial(self.attempt, "read", "GET", "/v1/cluster", via=s), 0.3, 3)

    def register(self) -> None:
        name, roll = f"reg-{random.randrange(3)}", random.random()
        if roll < 0.55:
            status, body, t0 = self.attempt("read", "GET", f"/v1/jobs/{name}")
            if status in (200, 404):
                self.versions[name] = version = body.get("version", 0)
                self.log("read", job=name, t0=t0, t1=now(), version=version, value=version and body["spec"]["env"]["V"])
        else:
            value = f"v{next(self.ids)}"
            job = dict(command=["/bin/true"], tasks=1, schedule="0 0 29 2 *", cpu=0.01, memory=8 * MIB, env={"V": value})
            self.put("register", name, job, value=value, match=self.versions.get(name, 0) if roll < 0.8 else None)

    def contend(self) -> None:
        """Asks for a third to two thirds of a host's memory or CPU. Half of these ignore SIGTERM."""
        name, memory = f"c-{next(self.ids)}", random.random() < 0.7
        job = dict(
            command=random.choice([["/bin/sleep", "9999"], ["/bin/sh", "-c", "trap '' TERM; exec sleep 9999"]]),
            stop_timeout="1s",
            cpu=0.01 if memory else round(random.uniform(0.6, 1.3), 2),
            memory=(random.randrange(300, 620) if memory else 8) * MIB,
            warmup="600s",
        )
        job |= random.choice([{"class": "reserved"}, {"promise": "p99 under 100 ms at 10 rps"}])
        job |= random.choice([dict(require={"host": random.choice(self.c.workers)})] * 2 + [dict(require={"role": "w"}, replicas=random.choice([2, 3]))])
        if ok(self.put("contend", name, job)[0]):
            sleep(random.uniform(0, 1.5))
            self.delete(name)

    def probe(self) -> None:
        name = f"p-{next(self.ids)}"
        job = dict(
            command=["/bin/sleep", "9999"], cpu=0.001, memory=4 * MIB, require={"host": random.choice(self.c.workers)}, promise="p99 under 100 ms at 1 rps"
        )
        if ok(self.put("probe", name, job)[0]):
            self.delete(name)

    def fill_quota(self) -> None:
        """Asks for a quarter to three quarters of a team's quota."""
        name, size = f"quota-{next(self.ids)}", [random.randint(limit // 4, limit * 3 // 4) for limit in QUOTA]
        path, asked = f"/v1/jobs/{name}?team=q", dict[str, Any](cpu=size[0] / 1000, memory=size[1] * MIB)
        job = {"class": "reserved", "command": ["/bin/sleep", "9999"], "require": {"role": "w"}} | asked
        if ok(self.write("quota", "PUT", path, job, job=f"q/{name}", size=size, quota=QUOTA, committed=True, **asked)[0]):
            sleep(random.uniform(0, 1.5))
            self.surely(lambda: self.write("stop", "DELETE", path, job=f"q/{name}"))

    def submit_batch(self, kind: str, name: str, how: str, tasks: int, seconds: float, retries: int = 0, **more: Any) -> None:
        job = dict(command=self.program("batch", seconds, how), tasks=tasks, retries=retries, cpu=0.02, memory=32 * MIB, require={"role": "w"})
        if self.put(kind, name, job, how=how, **more)[0] in (200, 201, 504):
            self.batches.append(name)

    def once(self) -> None:
        self.submit_batch("once", f"once-{next(self.ids):05}", "ok", 1, 0, once=True)

    def batch(self) -> None:
        how = random.choice(["ok"] * 4 + ["fail", "oom"])
        self.submit_batch("batch", f"b-{next(self.ids)}", how, 8 if how == "ok" else 2, round(random.uniform(0.2, 6), 1), 0 if how == "ok" else 2)

    def watch_batch(self) -> bool:
        """Records the batch jobs that have ended, and says whether all have."""
        for _ in range(min(12, len(self.batches))):
            name = self.batches.popleft()
            status, body, _ = self.attempt("read", "GET", f"/v1/jobs/{name}")
            if status == 200 and body["state"] in ("succeeded", "failed"):
                self.result(body)
            elif status != 404:
                self.batches.append(name)
        return not self.batches

    def result(self, body: Json) -> None:
        self.log(
            "result",
            t=now(),
            job=body["name"],
            state=body["state"],
            counts=body["counts"],
            tasks=[{k: t[k] for k in ("id", "index", "host", "state", "reason")} for t in body["tasks"]],
        )

    def tokens(self) -> None:
        name = f"t-{next(self.ids)}"
        status, body = self.write("token", "POST", "/v1/tokens", dict(name=name, role="reader"))
        if not ok(status):
            return

        def use(what: str, want: int, method: str, path: str) -> None:
            status = self.attempt("token-use", method, path, token=body["token"])[0]
            if status not in (NO_ANSWER, NOT_SENT, 429, 503, 504):
                self.expect("tokens", what, want, status)

        use("a new token works on any server", 200, "GET", "/v1/cluster")
        use("a reader cannot write", 403, "DELETE", "/v1/jobs/none")
        if ok(self.surely(lambda: self.write("token", "DELETE", f"/v1/tokens/{name}"))[0]):
            for _ in range(2):
                use("a revoked token fails on any server", 401, "GET", "/v1/cluster")

    def secrets(self) -> None:
        value = "sEcReT-" + uuid.uuid4().hex
        status = self.write("secret", "PUT", "/v1/secrets/shared", dict(value=value), digest=hashlib.sha256(value.encode()).hexdigest())[0]
        if ok(status):
            self.secret = value  # after a refusal, tasks must still get the earlier one
        if self.secret and status != 504:
            self.use_secret("shared", self.secret, "a task gets the last acknowledged secret")

    def use_secret(self, secret: str, value: str, what: str) -> None:
        name = f"sec-{next(self.ids)}"
        job = dict(command=self.program("batch", 0, "secret"), tasks=1, retries=5, cpu=0.01, memory=32 * MIB, require={"role": "w"}, secrets={"S": secret})
        if not ok(self.surely(lambda: self.put("secret-use", name, job, digest=hashlib.sha256(value.encode()).hexdigest(), what=what), 20)[0]):
            return
        until(lambda: self.get(f"/v1/jobs/{name}")[1].get("state") in ("succeeded", "failed"), 60, 0.5)
        for entry in self.attempt("read", "GET", f"/v1/jobs/{name}/logs")[1].get("logs", []):
            if "the value" in entry["text"]:
                self.expect("secrets", "logs mask the secret", True, "the value is [secret]" in entry["text"])

    def watch_web(self) -> Json | None:
        status, body, t0 = self.attempt("read", "GET", "/v1/jobs/web")
        if status == 200:
            self.log(
                "web",
                t0=t0,
                t1=now(),
                version=body["version"],
                value=body["spec"]["env"]["V"],
                rollout=body["rollout"],
                ready=body["ready"],
                wanted=body["wanted"],
                tasks=[
                    {k: t[k] for k in ("id", "host", "state", "ready", "outdated", "restarts")}
                    for t in body["tasks"]
                    if t["state"] in ("running", "placed", "lost")
                ],
            )
            return body
        return None

    def deploy(self) -> None:
        """Deploys, rolls back, drains, restarts, does two of these at once, and deploys versions that crash or are slow."""
        self.turn += 1
        what, t0 = ["deploy", "rollback", "drain", "bad", "deploy+drain", "slow", "deploy+deploy", "restart"][self.turn % 8], now()

        def drain() -> None:
            body = self.get("/v1/jobs/web")[1]
            host = random.choice([t["host"] for t in body["tasks"] if t["state"] == "running"] or self.c.workers)
            if not ok(self.surely(lambda: self.write("drain", "POST", f"/v1/hosts/{host}/drain", host=host))[0]):
                return
            done = until(lambda: self.get(f"/v1/hosts/{host}")[1].get("state") == "drained", 100, 0.5)
            self.log("drain", host=host, t0=t0, t1=now(), done=done, blockers=self.get(f"/v1/hosts/{host}")[1].get("drain_blockers"))
            sleep(1)
            self.surely(lambda: self.write("undrain", "POST", f"/v1/hosts/{host}/undrain", host=host))

        if what == "drain":
            return drain()
        if what == "rollback" and self.deployed != self.turn - 1:
            return
        tag, before = f"{what if what in ('bad', 'slow') else 'good'}-{self.turn + 1}", self.good
        if what == "deploy+deploy":
            self.surely(lambda: self.put("deploy", "web", self.web(tag + "a"), value=tag + "a"), 20)
            sleep(random.uniform(1, 6))
        job = self.web(tag, "--ready-after", "1s", *["--delay", "500ms"] * (what == "slow")) | (
            {"command": ["/bin/sh", "-c", "sleep 0.5; exit 1"]} if what == "bad" else {}
        )
        status, answer = self.surely(
            lambda: (
                self.put("deploy", "web", job, value=tag)
                if what not in ("rollback", "restart")
                else self.write("deploy", "POST", f"/v1/jobs/web/{what}", job="web")
            ),
            20,
        )
        if not ok(status):
            self.good = self.get("/v1/jobs/web")[1]["spec"]["env"]["V"]
            return
        if what == "deploy+drain":
            sleep(random.uniform(0, 4))
            drain()

        def settled() -> Any:
            body = self.watch_web()
            return (
                body
                and body["rollout"]["state"] != "in_progress"
                and not any(t["outdated"] and t["state"] == "running" for t in body["tasks"])
                and body["ready"] >= 3
                and body
            )

        body = until(settled, 100, 0.5) or self.get("/v1/jobs/web")[1]
        self.log(
            "deploy",
            what=what,
            t0=t0,
            t1=now(),
            version=answer["version"],
            want=tag if "deploy" in what else self.earlier if what == "rollback" else before,
            got=body["spec"]["env"]["V"],
            rollout=body["rollout"],
            now_version=body["version"],
            ready=body["ready"],
        )
        if body["spec"]["env"]["V"] == tag:
            self.deployed = self.turn
        self.earlier, self.good = before, body["spec"]["env"]["V"]

    def events(self) -> None:
        status, body, _ = self.attempt("read", "GET", f"/v1/events?after={self.cursor}")
        if status == 200 and body["events"]:
            self.log("events", source="live", t=now(), events=body["events"])
            self.cursor = body["cursor"]

    def hosts(self) -> None:
        status, body, t0 = self.attempt("read", "GET", "/v1/hosts")
        if status == 200:
            self.log(
                "hosts",
                t0=t0,
                t1=now(),
                index=body["index"],
                hosts={h["name"]: [h["committed"], h["budget"], h["measurement_age_ms"], h["state"]] for h in body["hosts"]},
            )

    def latency(self, via: str | None = None, since: int | None = None, step: int = 1, job: str = "counter") -> tuple[int, Json]:
        via, end = via or random.choice(self.c.servers), int(now())
        if not since and random.random() < 0.25:
            step = 7
        status, body, t0 = self.attempt("read", "GET", f"/v1/jobs/{job}/latency?from={since or end - 14}&to={end}&step={step}", via=via)
        if status == 200:
            self.log(
                "latency" if job == "counter" else "port_latency",
                via=via,
                t0=t0,
                t1=now(),
                final=bool(since),
                step=step,
                provisional=body.get("provisional"),
                sources=sorted({w["source"] for w in body["windows"] if w["count"]}),
                windows=[
                    [w[k] for k in ("start", "seconds", "count", "errors", "coverage", "p50_ms", "p99_ms", "p999_ms", "max_ms")]
                    + [[t["over"] for t in w["targets"]]]
                    for w in body["windows"]
                ],
            )
        return status, body

    def exits(self) -> None:
        for n in self.c.nodes.values():
            process = n.process
            if process.poll() is not None and n.wanted and process is n.process:
                self.log("exit", node=n.name, t=now(), code=process.returncode)
                sleep(1)
                if n.wanted and process is n.process:
                    self.c.start(n.name)  # as systemd would
