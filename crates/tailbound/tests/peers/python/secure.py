"""Serves HTTPS with the status in $STATUS, or gRPC if its argument says so.

The gRPC health service knows the whole server and "shop.Cart", which serves only while the file $OPEN exists.
"""

import os
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE = Path(__file__).parent
SERVING, NOT_SERVING = b"\x08\x01", b"\x08\x02"


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(int(os.environ["STATUS"]))
        self.send_header("Content-Length", "0")
        self.end_headers()


def serve_https() -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(HERE / "cert.pem", HERE / "key.pem")
    server = ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    server.serve_forever()


def serve_grpc() -> None:
    sys.path.insert(0, str(HERE / "packages"))
    import grpc

    def check(request: bytes, context: grpc.ServicerContext) -> bytes:
        if request == b"\x0a\x09shop.Cart":
            return SERVING if Path(os.environ["OPEN"]).exists() else NOT_SERVING
        if request:
            context.abort(grpc.StatusCode.NOT_FOUND, "no such service")
        return SERVING

    methods = {"Check": grpc.unary_unary_rpc_method_handler(check)}
    server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("grpc.health.v1.Health", methods)])
    keys = grpc.ssl_server_credentials([((HERE / "key.pem").read_bytes(), (HERE / "cert.pem").read_bytes())])
    server.add_insecure_port(f"127.0.0.1:{os.environ['PORT']}")
    server.add_secure_port(f"127.0.0.1:{os.environ['PORT_TLS']}", keys)
    server.start()
    server.wait_for_termination()


if __name__ == "__main__":
    serve_grpc() if sys.argv[1:] == ["grpc"] else serve_https()
