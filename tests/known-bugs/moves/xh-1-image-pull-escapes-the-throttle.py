"""XH-1: a batch job's image pull keeps its whole network and disk rate during a breach.

`--control` has the task download as many bytes itself, with curl.
"""

import time

from downloads import Source, Web, own_podman, rate
from lib import CONTROL, CannotJudge, main, say, until


def case(c):
    own_podman(c, c.root)
    source, web = Source(5), Web(c)
    if CONTROL:
        own = dict(command=["curl", "-so", "input", source.file("input", bytes(250 << 20))["url"]])
    else:
        own = dict(image=source.image("1", 250), command=["/bin/true"])
    c.apply(dict(name="crunch", tasks=1, cpu=0.1, memory="32MiB", command=["/bin/sh", "-c", "while :; do :; done"]))
    c.apply(dict(name="etl", tasks=1, cpu=0.1, memory="256MiB") | own)
    if not until(lambda: source.sent > 5e6, 30):
        raise CannotJudge("no pull: " + c.cli("status", "etl").text)
    before = rate(lambda: source.sent, 4)
    web.turn_late()
    time.sleep(8)
    was_on, during = web.at_floor(), rate(lambda: source.sent, 15)
    say(f"MB/s before the breach: {before:.1f}; from 8 to 23 s into it: {during:.1f}")
    if not (was_on and web.at_floor()) or before < 2.5:
        raise CannotJudge("the floor was not on, or the pull was slow from the start")
    if during > 0.6 * before:
        return f"under the floor, the batch job's pull kept {during / before:.0%} of its {before:.1f} MB/s"


main(case)
