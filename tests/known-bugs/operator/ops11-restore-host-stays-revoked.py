"""A host is forgotten by mistake, and the backup from just before is restored. Its certificate is from before the backup,
but it stays shut out, even after a restart of its agent, because the relay remembers the revocation.
Control: the relay is restarted with the restore."""

import time

from lib import CONTROL, main, say, until


def case(c):
    c.up(hosts=2)
    c.apply(c.store(replicas=2), "--wait")
    c.cli("snapshot", "save", c.root / "backup")
    c.cli("host", "forget", "h2")
    time.sleep(10)
    c.restore(c.root / "backup")
    if CONTROL:
        c.stop("r1")
        c.start("r1")
    c.stop("h2")
    c.start("h2")
    back = until(lambda: "h2" in c.fresh(), 40)
    say("\n" + c.cli("hosts").text, "\n" + "\n".join(l for l in c.log("h2").splitlines() if "ERROR" in l))
    if not back:
        return "a certificate from before the backup does not work after the restore"


main(case)
