"""After a dead server is removed and its name joins again, `doctor` says to erase that name's disk.

In the control the server is alive at its removal.
"""

import shutil
import signal
import time

from lib import CONTROL, main


def case(c):
    c.up(servers=3, relays=0, hosts=0)
    if not CONTROL:
        c.stop("s3", how=signal.SIGKILL)
    c.cli("cluster", "remove", "s3")
    time.sleep(6)
    c.stop("s3")
    shutil.rmtree(c.data("s3"))
    c.join_token("s3")
    c.start("s3")
    c.settle()
    time.sleep(5)
    lines = c.cli("doctor", check=False).text.splitlines()
    return next((f"s3 is a healthy voter, and doctor says: {line}" for line in lines if "erase its disk" in line), None)


main(case)
