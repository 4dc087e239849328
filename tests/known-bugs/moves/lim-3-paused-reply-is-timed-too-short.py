"""In an unknown protocol, replies that pause for 0.6 s are timed within a target of 300 ms. `--control`: the pause comes first."""

import time

from lib import CONTROL, ask, main, say, until

PROGRAM = """require('net').createServer(c => c.on('error', () => {}).on('data', () => {
  c.write(process.env.FIRST); setTimeout(() => c.end('and the rest of it'), 600) })).listen(process.env.PORT)"""


def case(c):
    c.up()
    job = dict(name="web", command=["/usr/bin/node", "-e", PROGRAM], env=dict(FIRST="" if CONTROL else "the first part "), ready=dict(tcp=True))
    c.apply(job | dict(promise="p99 under 300 ms at 5 rps", cpu=0.2, memory="128MiB"), "--wait")
    port, began = until(lambda: c.ports("web"), 20, "an endpoint")[0], int(time.time()) - 1
    for _ in range(15):
        ask(port, "?? a question in no known protocol")
    time.sleep(6)
    windows = c.get(f"/v1/jobs/web/latency?from={began}&to={int(time.time())}&step=1")["windows"]
    say([(window["count"], window["missed"], window["unread"], window["coverage"]) for window in windows])
    if good := sum(window["count"] - window["missed"] for window in windows):
        return f"{good} of 15 late replies were timed within the target"


main(case)
