"""XU-8: `forecast` names a host to spare although the services' measured use needs all of them.

Each of three hosts of one core runs a reserved service that declares 0.1 cores, as `import` writes it, and uses about 0.7.
`--control` declares the 0.7.
"""

import os
import time

from lib import CONTROL, CannotJudge, main, say
from shop import as_json, node


def case(c):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 3:
        raise CannotJudge("it needs three CPUs")
    for host, cpu in zip(("h1", "h2", "h3"), cpus):
        c.extra[host] = ["--cpus", cpu]
    c.up(hosts=3)
    for name in "abc":
        c.apply(node(name, "setInterval(() => burn(70), 100)", cpu=0.7 if CONTROL else 0.1, **{"class": "reserved"}))
        time.sleep(2)
    time.sleep(20)
    say(c.cli("hosts").text)
    say(c.cli("report", "--since", "10s").text.splitlines()[-2])
    say(c.cli("forecast").text)
    say("with a hundredth more traffic:", c.cli("forecast", "--traffic", "1.01x").text)
    spare, busy = as_json(c, "forecast")["spare"], as_json(c, "report", "--since", "10s")["savings"]["busy_without_batch"]
    if spare:
        say("drain:", c.cli("host", "drain", spare[0], "--wait", "--timeout", "20s", check=False).text)
    if busy < 0.6:
        raise CannotJudge(f"the services got only {busy:.0%} of the hosts")
    if spare:
        return f"three services use {busy:.0%} of a host each, and the forecast would drain {spare}"


main(case)
