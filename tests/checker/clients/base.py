"""What every client does: it sends a request, and records it with its answer. Clients judge nothing."""

import collections
import itertools
import multiprocessing
import random
import shutil
import signal
import threading
import traceback
import uuid
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from time import sleep
from typing import Any, TypeVar

import task
from cluster import NO_ANSWER, NOT_SENT, Cluster, T, now, until
from record import Json, ok

MIB = 1 << 20

UNSURE = (NO_ANSWER, NOT_SENT, 429, 503, 504)

Reply = TypeVar("Reply", bound=tuple[Any, ...])


class Client:
    def __init__(self, c: Cluster, python: str) -> None:
        self.c, self.log, self.stop = (c, c.log, threading.Event())
        self.threads: list[threading.Thread] = []
        self.children: list[BaseProcess] = []
        self.ids, self.cursor = (itertools.count(1), 0)
        self.batches: collections.deque[str] = collections.deque()
        self.errors: list[str] = []
        shutil.copy(task.__file__, c.root / "task.py")
        (c.root / "task.py").chmod(0o644)
        (c.root / "tasks.jsonl").touch()
        (c.root / "tasks.jsonl").chmod(0o666)
        self.python = python

    def program(self, *words: object) -> list[str]:
        """The command that runs a function of task.py."""
        return [self.python, "-SE", str(self.c.root / "task.py"), *map(str, words)]

    def attempt(
        self,
        kind: str,
        method: str,
        path: str,
        body: Json | None = None,
        headers: dict[str, str] | None = None,
        via: str | None = None,
        token: str | None = None,
        **facts: Any,
    ) -> tuple[int, Json, float]:
        via, t0 = via or random.choice(self.c.servers), now()
        status, answer = self.c.call(via, method, path, body, headers, token=token)
        if status == NOT_SENT:
            sleep(0.05)
        else:
            is_odd = status >= 500 or status == 400
            self.log(
                "attempt",
                kind=kind,
                via=via,
                t0=t0,
                t1=now(),
                status=status,
                method=method,
                **facts,
                **({"error": answer["error"].get("message", "")[:160], "code": answer["error"].get("code")} if is_odd and "error" in answer else {}),
            )
        return status, answer, t0

    def write(
        self, kind: str, method: str, path: str, body: Json | None = None, match: int | None = None, once: bool = False, **facts: Any
    ) -> tuple[int, Json]:
        """One logical write. An unknown outcome is repeated under its key until it is known; a refusal is never repeated."""
        headers = ({} if once else {"Idempotency-Key": str(uuid.uuid4())}) | ({} if match is None else {"If-Match": str(match)})
        t0, unknown, tries = now(), False, 0
        while True:
            status, answer, _ = self.attempt(kind, method, path, body, headers)
            if status == NOT_SENT and now() < t0 + 90:
                continue
            tries += 1
            unknown |= status in (NO_ANSWER, 504)
            if not unknown or status not in (NO_ANSWER, NOT_SENT, 503, 504, 429):
                break
            if once or now() > t0 + 90:
                status = 504
                break
            sleep(0.1)
        t1 = now()
        kept = {k: v for k, v in answer.items() if k != "token"}
        if "error" in kept:
            kept = dict(
                code=kept["error"]["code"],
                reasons=[r["code"] for r in kept["error"].get("reasons", [])],
                message=kept["error"]["message"][:200] * (status != 409),
            )
        self.log("write", kind=kind, method=method, path=path, match=match, t0=t0, t1=t1, status=status, answer=kept, tries=tries, **facts)
        if status in (200, 409, 412) and not once and random.random() < 0.15:
            again, second, _ = self.attempt("replay", method, path, body, headers)
            if again in (200, 404, 409, 412, 422):
                self.log(
                    "replay",
                    path=path,
                    first=[status, kept.get("index"), kept.get("version"), kept.get("placements")],
                    second=[again, second.get("index"), second.get("version"), second.get("placements")],
                )
        return status, answer

    def put(self, kind: str, name: str, job: Json, **how: Any) -> tuple[int, Json]:
        size = dict(
            cpu=job["cpu"],
            memory=job["memory"],
            replicas=job.get("replicas", 1),
            tasks=job.get("tasks"),
            retries=job.get("retries", 0),
            committed="promise" in job or job.get("class") == "reserved",
        )
        return self.write(kind, "PUT", f"/v1/jobs/{name}", job, job=name, **size, **how)

    def surely(self, do: Callable[[], Reply], seconds: float = 90) -> Reply:
        end = now() + seconds
        while not ok((got := do())[0]) and got[0] != 404 and now() < end:
            sleep(0.3)
        return got

    def delete(self, name: str) -> tuple[int, Json]:
        return self.surely(lambda: self.write("stop", "DELETE", f"/v1/jobs/{name}", job=name))

    def get(self, path: str, seconds: float = 60, **how: Any) -> tuple[int, Json]:
        return self.surely(lambda: self.attempt("read", "GET", path, **how), seconds)[:2]

    def expect(self, promise: str, what: str, want: Any, got: Any) -> None:
        self.log("expect", promise=promise, what=what, want=want, got=got, t=now())

    def loop(self, step: Callable[[], object], pause: float, count: int = 1) -> None:
        def body() -> None:
            while not self.stop.wait(random.uniform(0.5, 1.5) * pause):
                try:
                    step()
                except Exception:
                    self.errors.append(traceback.format_exc())

        for _ in range(count):
            self.threads.append(threading.Thread(target=body, daemon=True))
            self.threads[-1].start()

    def fork(self, body: Callable[..., object], *args: Any) -> None:
        def child() -> None:
            self.c.local.__dict__.clear()
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            body(*args)

        self.children.append(multiprocessing.get_context("fork").Process(target=child, daemon=True))
        self.children[-1].start()

    def sure(self, promise: str, what: str, want: Any, got: Any, status: int | None = None, **facts: Any) -> None:
        if (got if status is None else status) not in UNSURE:
            self.log("expect", promise=promise, what=what, want=want, got=got, t=now(), **facts)

    def job(self, name: str) -> Json:
        return self.get(f"/v1/jobs/{name}")[1]

    def endpoints(self, name: str) -> Any:
        return self.get(f"/v1/jobs/{name}/endpoints")[1].get("endpoints", [])

    def serving(self, name: str, job: Json) -> Any:
        """Applies a service, and gives its endpoints once it has rolled out."""
        assert ok((got := self.surely(lambda: self.put("late", name, job), 20))[0]), (name, got)
        assert until(lambda: self.job(name)["rollout"]["state"] == "complete", 60, 0.3), self.job(name)
        return self.endpoints(name)

    def wait(self, test: Callable[[], T], seconds: float) -> T | bool:
        return until(lambda: self.stop.is_set() or test(), seconds, 0.4)
