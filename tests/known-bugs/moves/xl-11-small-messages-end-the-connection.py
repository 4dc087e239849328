"""XL-11: a gateway closes a gRPC client's whole connection when it streams a few thousand small messages.

The client streams 20,000 records of 30 bytes in one call, and obeys flow control. Each record has its own DATA frame, as in grpc-go and grpcio.
--router sends 40 such calls of 10,000 records through the host's router. --control sends records of 300 bytes.
--go uses stream.go, a client and a service of grpc-go. It needs `go`, and GOPATH must hold google.golang.org/grpc.
Needs grpcio and h2.
"""

import contextlib
import os
import pathlib
import socket
import subprocess
import sys
import time

import h2.connection
import h2.events
import h2.exceptions
from grpc_calls import serve
from lib import CONTROL, CannotJudge, say
from proxies import main

ROUTER = "--router" in sys.argv
CALLS, RECORDS, SIZE = *((40, 10_000) if ROUTER else (1, 20_000)), 300 if CONTROL else 30


def stream(address):
    """Gives each call's answer, or what ended the connection."""
    link, left, answers = h2.connection.H2Connection(), {}, {}
    link.initiate_connection()
    record = b"\0" + SIZE.to_bytes(4, "big") + b"x" * SIZE
    with socket.create_connection(address, 60) as s:
        try:
            s.sendall(link.data_to_send())
            time.sleep(0.2)
            link.receive_data(s.recv(65536))
            for call in range(1, 2 * CALLS, 2):
                link.send_headers(
                    call,
                    [
                        (":method", "POST"),
                        (":scheme", "http"),
                        (":authority", "shop.example"),
                        (":path", "/Store/Load"),
                        ("content-type", "application/grpc"),
                        ("te", "trailers"),
                    ],
                )
                left[call] = RECORDS
            while len(answers) < CALLS:
                for call in [it for it in left if left[it]]:
                    while left[call] and link.local_flow_control_window(call) >= len(record):
                        left[call] -= 1
                        link.send_data(call, record, end_stream=not left[call])
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                    s.sendall(link.data_to_send())
                if not (data := s.recv(65536)):
                    return ["the connection was closed"]
                for event in link.receive_data(data):
                    if isinstance(event, h2.events.DataReceived) and event.data:
                        answers[event.stream_id] = event.data[5:].decode()
                    if isinstance(event, h2.events.StreamReset) and event.stream_id not in answers:
                        return [f"reset: {event.error_code!r}"]
                    if isinstance(event, h2.events.ConnectionTerminated):
                        return [f"GOAWAY {event.error_code!r} {event.additional_data}"]
        except (ConnectionError, h2.exceptions.H2Error) as error:
            return [repr(error)]
    return list(answers.values())


def case(c):
    c.up()
    gateway, send = c.gateway("g1"), stream
    if "--go" in sys.argv:
        program = str(c.root / "stream")
        subprocess.run(["go", "build", "-o", program, pathlib.Path(__file__).with_name("stream.go")], env=os.environ | dict(GO111MODULE="off"), check=True)
        send = lambda address: subprocess.run(
            [program, "%s:%d" % address, *map(str, (RECORDS, SIZE, CALLS))], capture_output=True, text=True
        ).stdout.splitlines()
    serve(c, "shop", **{"class": "reserved"}, **(dict(command=[program, "serve"]) if "--go" in sys.argv else {}))
    proxy, right = c.router("shop") if ROUTER else gateway, [str(RECORDS)] * CALLS
    say("direct:", set(direct := send(("127.0.0.1", c.ports("shop")[0]))))
    if direct != right:
        raise CannotJudge("the service itself cannot take the stream")
    for _ in range(3):
        say("through the proxy:", set(proxied := send(proxy)))
        if proxied != right:
            return f"a stream that the service takes failed through the proxy: {proxied[0]}"


main(case)
