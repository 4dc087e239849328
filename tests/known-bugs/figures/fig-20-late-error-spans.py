"""Flask with the OpenTelemetry SDK answers one request in five with 200 and a span whose status is ERROR, as a GraphQL server does. The job's `env` keeps the SDK's own export delay of 5 s.
Control: the agent's 100 ms. Needs `pip install gunicorn flask opentelemetry-sdk opentelemetry-exporter-otlp-proto-http`."""

import http.client
import sys
import time

from lib import ARGS, CONTROL, CannotJudge, S, figures, load, main, next_second, runs, serve, start, verdict, write

APP = """
import flask
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
p = TracerProvider(); p.add_span_processor(BatchSpanProcessor(OTLPSpanExporter())); tracer = p.get_tracer("a"); app = flask.Flask("a")
@app.get("/<int:n>")
def query(n):
    with tracer.start_as_current_span("query", kind=trace.SpanKind.SERVER) as span:
        if n % 5 == 0: span.set_status(trace.StatusCode.ERROR)
    return "ok"
"""


def case():
    start()
    write("app.py", APP)
    web = serve(
        "web",
        [sys.executable, "-m", "gunicorn", "--chdir", S.tmp, "--worker-tmp-dir", "/dev/shm", "-b", "127.0.0.1:${PORT}", "app:app"],
        "p99 under 100 ms at 20 rps",
        env={} if CONTROL else dict(OTEL_BSP_SCHEDULE_DELAY=(ARGS or ["5000"])[0]),
    )

    def get(i):
        c = http.client.HTTPConnection(*web, timeout=5)
        c.request("GET", "/%d" % i)
        c.getresponse().read()
        c.close()

    time.sleep(3)
    since = next_second()
    _, states = load(get, 20, 40, "web")
    time.sleep(6)
    told, spans = figures("web", since), figures("web", since, 0, "&source=spans")
    print("/latency:", told, "\nsource=spans:", spans, "\nstates:", runs(states), "\nreport:", verdict("web", since))
    if spans["errors"] != 160:
        raise CannotJudge("not all spans came")
    return told["errors"] >= 144, "160 of 800 had an ERROR span; Tailbound has %d of %d failed" % (told["errors"], told["count"])


main(case)
