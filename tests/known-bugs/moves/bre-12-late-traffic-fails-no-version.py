"""A version that answers 500 to everything but its check is kept, if its first request comes after its rollout.
`--control`: requests come during the rollout."""

import time

from edge import GATEWAY, get
from lib import CONTROL, main, say, until
from traffic import Traffic, serve, web


def case(c):
    serve(c, web("r.end('ok')"), hosts=1)
    if CONTROL:
        traffic = Traffic(20)
        time.sleep(10)
    done = c.apply(web("r.statusCode = 500; r.end()"), "--wait", "--timeout", "100s", check=False, timeout=120)
    say(done.returncode, done.text)
    if not CONTROL:
        until(lambda: get(GATEWAY)[0] == 500, 20, "the new version")
        traffic = Traffic(20)
    mended = until(lambda: get(GATEWAY)[0] == 200, 70, step=1)
    traffic.end()
    if not mended:
        return f"apply --wait exited with {done.returncode}, and {traffic.counts()[2]} requests then failed with no rollback"


main(case)
