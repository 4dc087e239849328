"""After a restore of a backup from before the first team, `default`'s readers get other teams' reports.

The control restores a backup from after the team was made.
"""

import time

from lib import CONTROL, CannotJudge, main


def case(c):
    c.up()
    reader = c.cli("token", "create", "reader", "--role", "reader").stdout.strip()
    c.cli("snapshot", "save", "backup")
    c.cli("team", "set", "pay")
    if CONTROL:
        c.cli("snapshot", "save", "backup")
    c.apply(c.store("merger", team="pay", volumes=[], promise="p99 under 500 ms at 20 rps"), "--wait")
    time.sleep(6)
    if "merger" in c.cli("report", token=reader).text or "merger" not in c.cli("report").text:
        raise CannotJudge("the reports are wrong before the restore")
    c.restore("backup")
    c.settle()
    return next((f"a reader of the team default gets: {line}" for line in c.cli("report", token=reader).text.splitlines() if "merger" in line), None)


main(case)
