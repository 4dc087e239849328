"""nginx closes a kept connection after 1 s of silence. One client in five sends its next request, a POST, 0.1 s after that, without having
noticed, and gets a reset. Control: nginx keeps connections for a minute. With an argument, those clients wait that many seconds in place of 1.1."""

import contextlib
import socket
import time

from lib import ARGS, CONTROL, CannotJudge, cluster, main, measure, serve

CONFIG = """daemon off; pid nginx.pid; error_log stderr; events {}
http {
    access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server { listen 127.0.0.1:$PORT; keepalive_timeout %ds; return 200 ok; }
}"""


def case():
    cluster()
    script = 'cat > nginx.conf <<END\n%s\nEND\nexec nginx -e stderr -p "$PWD" -c nginx.conf' % (CONFIG % (60 if CONTROL else 1))
    address = serve("cart", ["/bin/sh", "-c", script], promise="p99 under 200 ms at 15 rps")

    def visit(number):
        with socket.create_connection(address, 5) as link:
            link.sendall(b"GET /cart HTTP/1.1\r\nHost: shop.example\r\n\r\n")
            link.recv(4096)
            time.sleep(0.1 if number % 5 else float((ARGS or [1.1])[0]))
            link.sendall(b"POST /cart HTTP/1.1\r\nHost: shop.example\r\nContent-Length: 3\r\n\r\nn=1")
            with contextlib.suppress(ConnectionError):
                if link.recv(4096).startswith(b"HTTP/1.1 200"):
                    return "both answered"
            return "the POST got no answer"

    clients, told = measure("cart", visit, 10, 30)
    failed = clients.get("the POST got no answer", 0)
    if failed + clients.get("both answered", 0) < 300 or (failed < 50 and not CONTROL):
        raise CannotJudge("the clients did not meet the close")
    return told["errors"] < 0.9 * failed, "%d of 600 requests got no answer; Tailbound has %d of %d failed" % (failed, told["errors"], told["count"])


main(case)
