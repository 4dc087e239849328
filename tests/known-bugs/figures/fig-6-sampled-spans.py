"""Flask under gunicorn with the OpenTelemetry SDK. The job's `env` picks the sampler `parentbased_always_on`, the SDK's own default.
One caller, with 10% of the traffic, sends unsampled traces, and its path takes 400 ms. The target is 100 ms.
`ratio`: the sampler is `traceidratio` 0.6, for every caller. Control: no sampler is set.
Needs `pip install gunicorn flask opentelemetry-sdk opentelemetry-exporter-otlp-proto-http opentelemetry-instrumentation-flask`."""

import http.client
import os
import random
import sys
import time

from lib import ARGS, CONTROL, S, figures, load, main, next_second, runs, seen, serve, start, tb, verdict, write

MODE = (ARGS or ["parent"])[0]
APP = """
import time, flask
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.instrumentation.flask import FlaskInstrumentor
p = TracerProvider(); p.add_span_processor(BatchSpanProcessor(OTLPSpanExporter())); trace.set_tracer_provider(p)
app = flask.Flask("a"); FlaskInstrumentor().instrument_app(app)
@app.get("/item/<n>")
def item(n): return "ok"
@app.get("/search/<n>")
def search(n): time.sleep(0.4); return "ok"
"""


def case():
    start()
    write("app.py", APP)
    env = (
        {}
        if CONTROL
        else dict(OTEL_TRACES_SAMPLER="parentbased_always_on")
        if MODE == "parent"
        else dict(OTEL_TRACES_SAMPLER="traceidratio", OTEL_TRACES_SAMPLER_ARG="0.6")
    )
    host, port = serve(
        "web",
        [sys.executable, "-m", "gunicorn", "--chdir", S.tmp, "--worker-tmp-dir", "/dev/shm", "--threads", "16", "-b", "127.0.0.1:${PORT}", "app:app"],
        "p99 under 100 ms at 30 rps",
        env=env,
    )

    def get(i):
        slow = i % 10 == 0
        c = http.client.HTTPConnection(host, port, timeout=5)
        parent = "00-%s-%s-%s" % (os.urandom(16).hex(), os.urandom(8).hex(), "00" if slow else "01")
        word = "".join(random.choices("abcdefghijklmnop", k=6)) if MODE == "ratio" else str(i)
        try:
            c.request("GET", ("/search/" if slow else "/item/") + word, headers=dict(traceparent=parent))
            r = c.getresponse()
            r.read()
            return r.status == 200
        finally:
            c.close()

    time.sleep(4)
    load(lambda i: get(1), 30, 4)
    time.sleep(1)
    since = next_second()
    done, states = load(get, 30, 45, "web")
    client, told = seen(done, 0.1), figures("web", since)
    print("client:", client, "\n/latency:", told, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    print(tb("status", "web")[1])
    return told["missed"] >= 0.9 * client["missed"], "late: client %d of %d, Tailbound %d of %d at coverage %s" % (
        client["missed"],
        client["count"],
        told["missed"],
        told["count"],
        told["coverage"],
    )


main(case)
