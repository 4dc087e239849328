"""A host is forgotten after a backup. After a restore into an empty folder, its join token works while the relay is down.
`--control`: the relay is up."""

import shutil

from lib import CONTROL, main, until


def case(c):
    c.up()
    c.cli("snapshot", "save", c.root / "backup")
    c.stop("h1")
    until(lambda: c.cli("host", "forget", "h1", check=False).returncode == 0, 40, "h1 to be forgotten", step=1)
    c.restore_afresh(c.root / "backup")
    if CONTROL:
        c.start("r1")
        c.settle([])
    shutil.rmtree(c.data("h1"))
    c.start("h1")
    if until(lambda: any(b"BEGIN CERTIFICATE" in it.read_bytes() for it in c.data("h1").rglob("node.*")), 20, step=1):
        return "the revoked join token got a certificate"


main(case)
