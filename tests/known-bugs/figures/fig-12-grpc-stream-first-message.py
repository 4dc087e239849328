"""A gRPC server stream (grpcio) sends its first message, of 20 kB, at once, and ends 1 s later with a small one. The target is 100 ms.
Control: the first message has 10 kB. Needs `pip install grpcio`, and node (whose HTTP/2 keeps the usual frame size of 16 kB)."""

import subprocess
import sys

from lib import CONTROL, figures, main, next_second, serve, start, state, write

SERVER = """
import grpc, os, time
from concurrent.futures import ThreadPoolExecutor
def watch(request, context): yield b"x" * %d; time.sleep(1); yield b"y"
s = grpc.server(ThreadPoolExecutor(32))
s.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cart", dict(Watch=grpc.unary_stream_rpc_method_handler(watch)))])
s.add_insecure_port("127.0.0.1:" + os.environ["PORT"]); s.start(); s.wait_for_termination()
""" % (10000 if CONTROL else 20000)
CLIENT = """
const c = require('http2').connect('http://' + process.argv[2]); let left = 200, late = 0, n = 0;
const timer = setInterval(() => {
  if (++n == 200) clearInterval(timer);
  const t = Date.now(), r = c.request({':method': 'POST', ':path': '/shop.Cart/Watch', 'content-type': 'application/grpc', te: 'trailers'}); let bytes = 0;
  r.on('data', d => { if (bytes < %d && (bytes += d.length) >= %d && Date.now() - t > 100) late++; });
  r.on('end', () => { if (--left == 0) { console.log(late); c.close(); } }); r.end(Buffer.from([0, 0, 0, 0, 1, 7]));
}, 100);
""" % ((10005 if CONTROL else 20005,) * 2)


def case():
    start()
    host, port = serve("cart", [sys.executable, write("s.py", SERVER)], "p99 under 100 ms at 10 rps")
    since = next_second()
    late = int(subprocess.run(["node", write("c.js", CLIENT), "%s:%d" % (host, port)], stdout=subprocess.PIPE, timeout=60).stdout)
    now = state("cart")
    told = figures("cart", since)
    print("/latency:", told, "\nstate:", now)
    return told["over"] <= late + 4, "first message late: client %d of 200, Tailbound %d of %d" % (late, told["over"], told["count"])


main(case)
