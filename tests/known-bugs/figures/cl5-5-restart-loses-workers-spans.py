"""CL5-5. A consumer's four processes export spans over gRPC, and the agent is away three times, for 6 to 11 s. What the later ones to reconnect drop
is missing at a coverage of 1. Control: one process. Needs Node.js and NODE_PATH, as CL5-3 does."""

import shlex
import time
from collections import Counter

from lib import CONTROL, CannotJudge, api, main, next_second, restart_agent, serve, start, tb, traced_node

APP = """
const api = require('@opentelemetry/api'), tracer = api.trace.getTracer('a');
setInterval(() => { tracer.startSpan('job', {kind: api.SpanKind.CONSUMER}).end(); console.log('T', Date.now()) }, 50);
"""


def case():
    command, env = traced_node(APP)
    start()
    script = f"{shlex.join(command)} & " * (1 if CONTROL else 4) + "wait"
    env["OTEL_EXPORTER_OTLP_PROTOCOL"] = "grpc"
    serve("queue", ["sh", "-c", script], "p99 under 300 ms at 80 rps", env=env, spans=dict(kinds=["consumer"]), cpu=1, memory="900MiB", ready=None)
    time.sleep(10)
    since = next_second() - 2
    for away in 6, 11, 10:
        restart_agent(lambda: time.sleep(away))
        time.sleep(20)
    done = Counter(int(line.split()[-1]) // 1000 for line in tb("logs", "queue", "--all")[1].splitlines() if " T " in line)
    if not done:
        raise CannotJudge("the consumer logged no work")
    windows = api(f"/v1/jobs/queue/latency?from={since}&to={int(time.time()) - 5}&step=1")["windows"]
    short = [f"{w['count']} of {done[w['start']]}" for w in windows if w["coverage"] == 1 and w["count"] < done[w["start"]] - 5]
    return not short, f"short seconds at a coverage of 1: {short}"


main(case)
