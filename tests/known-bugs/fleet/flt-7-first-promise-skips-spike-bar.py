"""FLT-7: a job that gets its first promise while it runs as `reserved` is let onto a host that the `spike` rule bars."""

from lib import CONTROL, SERVICE, Load, main, need, say, sleep


def case(c):
    c.build(servers=1, relays=1, hosts=2)
    load = Load(c.service(require={"host": "h1"}), rate=50)
    c.put("api", command=["/usr/bin/python3", "-c", SERVICE], require={"host": "h2"}, **{"class": "best-effort" if CONTROL else "reserved"})
    sleep(22)
    load.path = "/slow"
    sleep(4)
    load.path = "/ok"
    job = dict(command=["/usr/bin/python3", "-c", SERVICE], promise="p99 under 100 ms at 50 rps", cpu=0.05, memory="48MiB", require={"host": "h1"})
    refusal = lambda: c.call("s1", "POST", "/v1/jobs/fresh/plan", job)[1].get("refusal") or {}
    need(lambda: [r["code"] for r in refusal().get("reasons", [])] == ["spike"], 60, "the spike bar")
    say("under a new name:", refusal()["message"])
    status, body = c.call("s1", "PUT", "/v1/jobs/api", job)
    say("as the first promise of api:", status, str(body)[:200])
    return status == 200


main(case)
