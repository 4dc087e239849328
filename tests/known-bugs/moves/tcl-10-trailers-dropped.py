"""The router drops HTTP/1.1 trailers, both ways, unless a `Trailer` field announced them."""

import socket

from edge import caller, get
from lib import CONTROL, main, until

ECHO = """require('http').createServer((q, r) => q.resume().on('end', () => {
  if (q.headers.trailer) r.setHeader('trailer', 'x-sum');
  r.write('got ' + q.trailers['x-sum']); r.addTrailers({'x-sum': 'down'}); r.end();
})).listen(process.env.PORT)"""


def case(c):
    c.up()
    c.apply(dict(name="web", command=["/usr/bin/node", "-e", ECHO], ready=dict(http="/"), cpu=0.1, memory="128MiB"), "--wait")
    address = caller(c, "web")
    until(lambda: get(address)[0] == 200, 20, "an answer")
    link = socket.create_connection(address, 5)
    head = "POST / HTTP/1.1\r\nHost: a\r\nTE: trailers\r\nConnection: close, te\r\nTransfer-Encoding: chunked\r\n" + "Trailer: x-sum\r\n" * CONTROL
    link.sendall(f"{head}\r\n1\r\na\r\n0\r\nx-sum: up\r\n\r\n".encode())
    answer = link.makefile().read()
    if lost := [side for side, text in (("request", "got up"), ("answer", "x-sum: down")) if text not in answer]:
        return f"trailers were dropped from: {lost}"


main(case)
