"""Clients that race with revocations, and that ask for one fact in several ways."""

import itertools
import random
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from time import sleep
from typing import Any

from cluster import now
from record import ok

from clients.base import MIB
from clients.routers import RouterClients

MEASURED = ("counter", "victim-g1", "victim-g2", "x-timed")  # the jobs whose every request is in the record


class AnswerClients(RouterClients):
    def begin(self) -> None:
        super().begin()
        for step in (self.revoked_writer, self.members, self.discovery, self.recent_misses, self.capacity):
            self.loop(step, 1)
        for server in self.c.servers:
            self.loop(partial(self.old_counts, server, int(now())), 1)

    def old_counts(self, via: str, began: int) -> None:
        """Any 20 s of the run so far, which a server that has lost its disk must first copy."""
        job, end = random.choice(["counter", "x-timed"]), random.randint(began, int(now()))
        status, body, t0 = self.attempt("read", "GET", f"/v1/jobs/{job}/latency?from={end - 20}&to={end}&step=1", via=via)
        if status == 200:
            windows = [[w["start"], w["seconds"], w["count"]] for w in body["windows"]]
            self.log("old_counts", job=job, via=via, t0=t0, t1=now(), start=end - 20, end=end, windows=windows)

    def misses(self, job: str, start: int, end: int) -> int:
        status, body, t0 = self.attempt("read", "GET", f"/v1/report?job={job}&from={start}&to={end}", via=(via := random.choice(self.c.servers)))
        for p in body["promises"] if status == 200 else []:
            facts = {k: p.get(k) for k in ("kept", "misses", "coverage", "requests", "unread", "unreachable_seconds")}
            self.log("misses", job=job, via=via, t=t0, start=body["from"], end=body["to"], **facts)
        return status

    def recent_misses(self) -> None:
        end = int(now()) - random.randrange(4)
        self.misses(random.choice(MEASURED), end - random.randrange(2, 15), end)

    def last_reads(self, began: float) -> None:
        super().last_reads(began)
        for job, start in itertools.product(MEASURED, range(int(began), int(now()) - 30, 5)):
            self.misses(job, start, start + 5)

    def capacity(self, job: str = "") -> None:
        job = job or random.choice([*MEASURED, "web"])
        status, body, _ = self.attempt("read", "GET", f"/v1/jobs/{job}/capacity")
        if status == 200 and job == "web":
            self.log("web_proven", t=now(), each=(body.get("proven_rate") or 0) / max(1, body["serving"]), promised=body["promised_rate"])
        elif status == 200 and body.get("proven_rate"):
            self.log("proven", job=job, t=now(), rate=body["proven_rate"])

    def revoked_writer(self) -> None:
        """A deployer's token writes without a pause while it is revoked."""
        name = f"w-{next(self.ids)}"
        job = dict(command=["/bin/true"], tasks=1, schedule="0 0 29 2 *", cpu=0.01, memory=8 * MIB)
        status, body = self.write("token", "POST", "/v1/tokens", dict(name=name, role="deployer"))
        if not ok(status):
            return

        def writer() -> None:
            for _ in range(12):
                if self.attempt("token-use", "PUT", "/v1/jobs/x-revoked", job | dict(env={"V": uuid.uuid4().hex}), token=body["token"])[0] == 401:
                    return

        with ThreadPoolExecutor(2) as pool:
            writers = [pool.submit(writer) for _ in range(2)]
            sleep(random.uniform(0, 0.05))
            status, answer = self.surely(lambda: self.write("token", "DELETE", f"/v1/tokens/{name}"))
        for done in writers:
            done.result()
        if ok(status):
            self.log("revoked", token=name, index=answer["index"], t=now())

    def members(self) -> None:
        t0 = now()
        done = self.c.cli("cluster", "members")
        self.log("members", t0=t0, t1=now(), code=done.returncode, text=done.stdout + done.stderr)

    def discovery(self) -> None:
        """The three lists of one job's endpoints, with no change between them."""
        via, t0 = random.choice(self.c.servers), now()
        paths = ["/v1/jobs/web/endpoints", "/v1/discovery/traefik?jobs=web", "/v1/discovery/prometheus?jobs=web", "/v1/jobs/web/endpoints"]
        got: list[tuple[int, Any, float]] = [self.attempt("read", "GET", path, via=via) for path in paths]
        own, traefik, prometheus, again = (body for _, body, _ in got)
        if any(status != 200 for status, *_ in got) or own["tag"] != again["tag"] or now() - t0 > 0.1:
            return
        servers = traefik.get("http", {}).get("services", {}).get("web", {}).get("loadBalancer", {}).get("servers", [])
        self.log(
            "discovery",
            t=t0,
            own=sorted(e["address"] for e in own["endpoints"]),
            prometheus=sorted(address for group in prometheus for address in group["targets"]),
            traefik=sorted(s["url"].split("//")[1] for s in servers),
        )
