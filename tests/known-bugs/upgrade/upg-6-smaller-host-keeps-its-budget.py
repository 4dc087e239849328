"""UPG-6: a host that comes back smaller keeps its commitments and shows a budget that it does not have, and nothing says so.

Three reserved replicas of one core and 1 GiB run on m2. An empty host joins. m2 is rebooted with 1 CPU and 2 GiB. Needs 4 CPUs.
`--control` reboots it with the same size.
"""

import os
import time

from lib import CONTROL, CannotJudge, Machine, main, say


def case(c):
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 4:
        raise CannotJudge("it needs 4 CPUs")
    c.up()
    c.apply(dict(name="db", command=["/bin/sleep", "9999"], replicas=3, cpu=1, memory="1GiB", **{"class": "reserved"}), "--wait")
    c.machines[3] = Machine(c, 3, False)
    c[3].boot()
    c.join(c[3], "agent")
    c.hosts.append(3)
    c.settle()
    c[2].off()
    c[2].boot()
    if not CONTROL:
        c[2].env["agent"] |= dict(TAILBOUND_CPUS=str(cpus[0]), TAILBOUND_MEMORY="2GiB")
    c[2].start("agent")
    time.sleep(45)
    offer = [line for line in c[2].log("agent").splitlines() if "offers" in line][-1].split("offers ")[1]
    screens = [c.cli(*words.split(), check=False).text for words in ("host show m2", "why db", "doctor")]
    say(f"the agent offers {offer}\n" + "\n".join(screens))
    there = lambda: sum(t["host"] == "m2" for t in c.tasks("db", "running", "placed"))
    before = there()
    c.cli("restart", "db", "--wait", check=False)
    say(c.cli("hosts").text)
    cores = float(offer.split()[0])
    if before > cores and f"{before} of {cores:g}" not in screens[0]:
        return f"m2 offers {cores:g} core, keeps {before} committed beside an empty host and shows them as within its budget; a new version is granted {there()} there"


main(case)
