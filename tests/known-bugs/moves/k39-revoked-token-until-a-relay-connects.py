"""A token is revoked after the backup, which is then restored into an empty folder while the relay is down. Control: the relay is up."""

import shutil
import time

from lib import CONTROL, main, until


def case(c):
    c.up()
    token = c.cli("token", "create", "old", "--role", "reader").stdout.strip()
    c.cli("snapshot", "save", c.root / "backup")
    c.cli("token", "revoke", "old")
    time.sleep(3)
    c.stop("s1", *([] if CONTROL else ["r1"]))
    shutil.rmtree(c.data("s1"))
    c.restore(c.root / "backup")
    if not until(lambda: c.api("GET", "/v1/jobs", token=token)[0] == 401, 15):
        return "the revoked token works"


main(case)
