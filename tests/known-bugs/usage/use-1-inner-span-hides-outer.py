"""Python's OpenTelemetry SDK, with the agent's own settings. Each request has an outer SERVER span and an inner one of 2 ms. In one request
of five the outer layer goes on for 400 ms and ends with ERROR. The manual counts the outer span. The inner one is exported a batch earlier
and counts in its place, so the slow failures count as fast and good. --between: an INTERNAL span lies between the two; the request then counts twice.
--control: the same outer spans, with an inner span of kind INTERNAL."""

import sys
import time

from lib import CONTROL, api, cluster, log, main, must, tb, until

APP = """
import contextlib, sys, time
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
provider = TracerProvider(); provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter())); tracer = provider.get_tracer("shop")
time.sleep(7); K = trace.SpanKind
for n in range(300):
    with tracer.start_as_current_span("GET", kind=K.SERVER) as outer:
        with tracer.start_as_current_span("middleware") if %s else contextlib.nullcontext():
            with tracer.start_as_current_span("GET /cart", kind=K.%s): time.sleep(0.002)
            if n %% 5 == 0: time.sleep(0.4); outer.set_status(trace.StatusCode.ERROR)
    if n == 280: print("nearly", flush=True)
provider.force_flush(); print("finished", flush=True); time.sleep(900)
""" % ("--between" in sys.argv, "INTERNAL" if CONTROL else "SERVER")


def case():
    cluster()
    began = time.time()
    must("apply", "-", job={"name": "shop", "cpu": 0.3, "memory": "200MiB", "promise": "p90 under 100 ms at 10 rps", "command": [sys.executable, "-c", APP]})
    until(lambda: "nearly" in tb("logs", "shop")[1], 90, "the task")
    state = api("/v1/jobs/shop")["promise_state"]
    log(must("status", "shop"))
    until(lambda: "finished" in tb("logs", "shop")[1], 30, "the task")
    time.sleep(7)
    windows = api("/v1/jobs/shop/latency?from=%d" % began)["windows"]
    count, errors, over = sum(w["count"] for w in windows), sum(w["errors"] for w in windows), sum(t["over"] for w in windows for t in w["targets"])
    log(must("report", "shop"))
    return (count, errors) != (300, 60) or over < 60, "of 300 requests, 60 late and failed: count %d, errors %d, over %d, max %.0f ms; state %s" % (
        count,
        errors,
        over,
        max(w["max_ms"] or 0 for w in windows),
        state,
    )


main(case)
