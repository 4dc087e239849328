"""The value of a job's secret lies in plain text in the memory of the relay that passes the task on. Control: the job does not use it."""

import contextlib

from lib import CONTROL, main

VALUE = "a-value-made-for-this-case"


def case(c):
    c.up()
    c.cli("secret", "set", "key", input=VALUE)
    c.apply(c.store(secrets={} if CONTROL else dict(KEY="key")), "--wait")
    relay = f"/proc/{c.running['r1'].pid}"
    with open(f"{relay}/maps") as maps, open(f"{relay}/mem", "rb", 0) as memory:
        for span, rights, *_ in map(str.split, maps):
            first, end = (int(it, 16) for it in span.split("-"))
            for at in range(first, end, 1 << 24) if rights.startswith("rw") else []:
                with contextlib.suppress(OSError):
                    memory.seek(at)
                    if VALUE.encode() in memory.read(min(1 << 24, end - at)):
                        return "the relay has the secret"


main(case)
