"""PUB-52. Right: while `watch --enforce` throttles a slice, a runtime can still start a container with a CPU limit in it. Needs root, node and cgroup v1.
The case makes the container's cgroup and writes its limit, as runc does. Control: the service keeps its target, so there is no throttle.
"""

import os
import time

from lib import CONTROL, main, node, read, spawn, until, write
from watched import SITE, cgroup_v1, inside, is_open, last_report, make_late, put, start_watch


def case():
    with cgroup_v1() as folders:
        spawn("batch", *inside(folders), "/bin/sh", "-c", "while :; do :; done")
        spawn("site", node(), write("site.js", SITE + "listen(8080)"))
        until(lambda: is_open(8080), 10, "the service")
        start_watch("--port", 8080, "--batch", folders["cpu"], "--enforce")
        time.sleep(3)
        if not CONTROL:
            make_late()
            until(lambda: last_report()["batch"][0]["throttled"], 20, "a throttle")
            time.sleep(6)
        os.mkdir(folders["cpu"] + "/container")
        try:
            put(folders["cpu"] + "/container/cpu.cfs_quota_us", 100000)
        except OSError as cause:
            return True, "a limit of one CPU was refused: %s. The batch cgroup's quota is %s" % (cause, read(folders["cpu"] + "/cpu.cfs_quota_us").strip())
        return False, "the limit was accepted"


main(case)
