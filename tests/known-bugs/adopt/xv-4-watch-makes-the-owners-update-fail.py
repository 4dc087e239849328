"""XV-4. Right: while `watch --enforce` runs, the owner of the batch cgroup can still write its CPU weight, as a runtime does at each update
of a container and a kubelet does for its best-effort slice. The service is healthy throughout. Needs root, node and cgroup v1 on Linux 5.15 or later.
Control: the watch has no --enforce."""

import time

from lib import CONTROL, main, spawn
from watched import cgroup_v1, inside, put, start_site, start_watch


def case():
    with cgroup_v1() as folders:
        spawn("batch", *inside(folders), "/bin/sleep", "600")
        start_site()
        start_watch("--port", 8080, "--batch", folders["cpu"], *([] if CONTROL else ["--enforce"]))
        time.sleep(2)
        try:
            put(folders["cpu"] + "/cpu.shares", 1024)
        except OSError as cause:
            return True, "writing the weight that it had was refused: %s" % cause
        return False, "the weight was accepted"


main(case)
