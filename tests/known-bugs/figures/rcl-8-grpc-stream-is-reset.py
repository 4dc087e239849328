"""A gRPC service resets one stream in five, 20 ms after its second message. Control: it ends those with the status INTERNAL."""

import grpc
from lib import CONTROL, CannotJudge, figures, load, main, next_second, seen, serve, start

JS = """
require('http2').createServer().on('stream', s => { s.on('error', () => {}); s.once('data', d => {
  const bad = d[5] == 49, row = Buffer.from([0, 0, 0, 0, 1, 65]);
  s.respond({':status': 200, 'content-type': 'application/grpc'}, {waitForTrailers: true});
  s.on('wantTrailers', () => s.sendTrailers({'grpc-status': bad ? '13' : '0'}));
  s.write(row); s.write(row); setTimeout(() => bad && %s ? s.destroy(new Error()) : s.end(), 20) }) }).listen(process.env.PORT)
"""


def case():
    start()
    at = serve("api", ["node", "-e", JS % str(not CONTROL).lower()], "p99 under 300 ms at 30 rps")
    rows = grpc.insecure_channel("%s:%d" % at).unary_stream("/s/rows")
    list(rows(b"0", timeout=10, wait_for_ready=True))
    since = next_second()
    done, _ = load(lambda i: list(rows(b"0" if i % 5 else b"1", timeout=5)), 30, 10)
    if seen(done, 0.3)["errors"] != 60:
        raise CannotJudge(seen(done, 0.3))
    told = figures("api", since)
    return told["missed"] + told["unread"] >= 60, f"60 calls failed. Tailbound: {told}"


main(case)
