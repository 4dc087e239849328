"""YL-17. The collector is down while a task exports 7,000 spans, one in each export, as a service with the agent's 100 ms delay does at up to
10 requests a second (here faster, to save 12 minutes). --control: the same spans, 50 in each export. Needs opentelemetry-proto."""

import http.client
import http.server
import sys
import threading

from lib import CONTROL, say, until
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
from proxies import main

SENDER = r"""
import http.client, os, sys, time
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
link, each, sent = http.client.HTTPConnection(os.environ["OTEL_EXPORTER_OTLP_ENDPOINT"][7:]), int(sys.argv[1]), 0
for _ in range(7000 // each):
    export = ExportTraceServiceRequest(); spans = export.resource_spans.add().scope_spans.add().spans
    for _ in range(each): spans.add(trace_id=os.urandom(16), span_id=os.urandom(8), name="x" * 400, kind=2, start_time_unix_nano=time.time_ns() - 1000, end_time_unix_nano=time.time_ns())
    link.request("POST", "/v1/traces", body := export.SerializeToString(), {"content-type": "application/x-protobuf", **dict([os.environ["OTEL_EXPORTER_OTLP_HEADERS"].split("=")])})
    answer = link.getresponse(); answer.read(); assert answer.status == 200; sent += len(body)
open(sys.argv[2], "w").write(str(sent)); time.sleep(999)
"""


def case(c):
    c.extra["h1"] = ["--otlp-forward", "http://127.0.0.1:4318"]
    c.up()
    sent, got = c.root / "out" / "sent", set()
    c.apply(
        dict(
            name="app",
            command=[sys.executable, c.file("send.py", SENDER), "50" if CONTROL else "1", str(sent)],
            cpu=0.1,
            memory="256MiB",
            **{"class": "reserved"},
        )
    )
    size = int(until(lambda: sent.exists() and sent.read_text(), 250, "the exports")) / 2**20

    class Collector(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message = "HTTP/1.1", lambda *_: None

        def do_POST(self):
            export = ExportTraceServiceRequest.FromString(self.rfile.read(int(self.headers["content-length"])))
            got.update(span.span_id for span in export.resource_spans[0].scope_spans[0].spans)
            self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")

    http.server.ThreadingHTTPServer.request_queue_size = 1024
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 4318), Collector).serve_forever, daemon=True).start()
    until(lambda: len(got) == 7000, 50)
    say(f"{size:.1f} MiB were exported, and {len(got)} of 7000 spans arrived\n" + c.cli("status", "app").text)
    return len(got) < 7000 and f"{7000 - len(got)} spans were lost, with the collector {size * len(got) / 7000:.1f} MiB behind"


main(case, 400)
