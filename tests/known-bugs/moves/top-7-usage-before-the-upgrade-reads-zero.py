"""`report --by team` gives 0 for a period before the upgrade, and does not say that it has no record.

TAILBOUND_OLD_BIN is 0.3.0. The control runs the new release throughout.
"""

import os
import time

from lib import CONTROL, main, upgrade


def case(c):
    new = c.bin
    if not CONTROL:
        c.bin = os.environ["TAILBOUND_OLD_BIN"]
    c.up()
    c.web()
    since = int(time.time())
    time.sleep(11)
    upgrade(c, new)
    times = [time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(it)) for it in (since, since + 10)]
    done = c.cli("report", "--by", "team", "--csv", "--since", times[0], "--until", times[1])
    if float(done.stdout.splitlines()[1].split(",")[1]) == 0 and "record" not in done.stderr:
        return f"0.2 cores were reserved throughout, and the report is, with no note: {done.stdout.splitlines()[1]}"


main(case)
