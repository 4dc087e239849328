"""A canary that never answers 5% of its requests is promoted under a p99 promise. The control has no `idempotent`, and so no hedges."""

import threading
import time

from edge import GATEWAY, gateway, get
from lib import CONTROL, main, say, until

WEB = """let n = 0;
require('http').createServer((q, r) => {
  if (q.url == '/ready' || process.env.HANGS == 'no' || ++n % 20) r.end('ok');
}).listen(process.env.PORT)"""


def load():
    for _ in range(3000):
        get(GATEWAY)
        time.sleep(0.2)


def case(c):
    c.up(hosts=2)
    gateway(c)
    web = dict(name="web", command=["/usr/bin/node", "-e", WEB], replicas=3, ready=dict(http="/ready"), cpu=0.1, memory="128MiB")
    web |= dict(promise="p99 under 500 ms at 100 rps", canary=dict(replicas=1, hold="30s"), expose=dict(host="web.test"))
    web |= {} if CONTROL else dict(idempotent=["GET /*"])
    c.apply(web | dict(env=dict(HANGS="no")), "--wait")
    for _ in range(18):
        threading.Thread(target=load, daemon=True).start()
        time.sleep(0.21)
    c.apply(web | dict(env=dict(HANGS="yes")))
    events = lambda *kinds: [it for it in c.get("/v1/events?job=web")["events"] if it["kind"] in kinds and it["reason"].startswith("version 2")]
    say(until(lambda: events("rolled_out", "rollout_failed"), 180, "the rollout's end", step=1)[0])
    for event in events("promoted"):
        return f"a canary that hangs on 5% of its requests was promoted: {event['reason']}"


main(case)
