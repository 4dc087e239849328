"""Jobs that call each other through the hosts' routers."""

from time import sleep

from cluster import now, until
from faults.lanes import Faults
from record import Json, ok

from clients.base import MIB
from clients.tasks import TaskClients

CALLEES = {"r-echo": "w", "x-echo": "d"}  # with the role of their hosts


class RouterClients(TaskClients):
    def callee(self, **require: str) -> Json:
        return self.reserved(require, "echo") | dict(protocol="http", idempotent=["GET /*"], ready={"tcp": True})

    def caller(self, host: str, *callees: str) -> Json:
        return self.reserved({"host": host}, "call", *callees) | dict(calls=list(callees))

    def reserved(self, require: dict[str, str], *words: str) -> Json:
        return {"class": "reserved", "command": self.program(*words), "cpu": 0.02, "memory": 32 * MIB, "require": require}

    def begin(self) -> None:
        jobs = {name: self.callee(role=role) | dict(replicas=3) for name, role in CALLEES.items()}
        for name, job in (jobs | {f"x-call-{d}": self.caller(d, *CALLEES) for d in self.c.stores}).items():
            assert ok((got := self.surely(lambda: self.put("x" if name[0] == "x" else "base", name, job), 15))[0]), (name, got)
        super().begin()
        self.loop(self.replace_callees, 2)

    def replace_callees(self) -> None:
        for name in CALLEES:
            self.write("x", "POST", f"/v1/jobs/{name}/restart", job=name)
        until(lambda: all(self.job(name)["rollout"]["state"] != "in_progress" for name in CALLEES), 80, 1)
        sleep(20)  # so that the run ends with replicas that are past their slow start

    def reused_port(self, faults: Faults) -> None:
        """While a caller's host is cut off, the job that it calls is stopped, and another takes that job's port."""

        def admits(host: str) -> bool:  # a spike among the faults bars a host for 15 minutes
            status, plan, _ = self.attempt("rule", "POST", "/v1/jobs/r-first/plan", self.callee(host=host))
            return status == 200 and not plan.get("refusal")

        host = until(lambda: next(filter(admits, [*self.c.workers, "d2", "d3"]), None), 20)
        assert host, "no host admits a new promise"

        def serve(name: str) -> str:
            self.surely(lambda: self.put("late", name, self.callee(host=host) | dict(ports={"http": 9100}, ready={"tcp": True, "port": "http"})), 20)
            return str(until(lambda: self.get(f"/v1/jobs/{name}/endpoints")[1]["endpoints"], 20)[0]["address"])

        first = serve("r-first")
        self.surely(lambda: self.put("late", "x-call-stale", self.caller("d1", "r-first")), 15)
        assert until(lambda: self.job("x-call-stale")["ready"], 20)
        sleep(2)
        with faults.cut(["d1"], self.c.relays + self.c.servers, what="unheard"):
            self.delete("r-first")
            second, t0 = serve("r-second"), now()
            sleep(5.5)  # a router looks for another replica for 3 s
            self.log("reused_port", callee="r-first", same=first == second, t0=t0, t1=now())
        for name in ("x-call-stale", "r-second"):
            self.delete(name)
        assert until(self.c.whole, 60)
