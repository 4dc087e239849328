"""YO-5: a relay that cannot read its list of revocations reports that nothing was revoked.

An admin token is revoked after the backup, with exit code 0. The server's disk is lost, and the relay restarts
with `tls/revoked` damaged: one byte is changed, or with `--cut` the file is cut short. The restored cluster must
stay on hold, as it does for a lost relay. `--control` leaves the file whole.
"""

import shutil
import signal
import sys

from lib import CONTROL, main, say, until


def case(c):
    c.up()
    token = c.cli("token", "create", "leaked", "--role", "admin").stdout.strip()
    c.cli("snapshot", "save", "backup")
    c.cli("token", "revoke", "leaked")
    c.stop("s1", "r1", how=signal.SIGKILL)
    shutil.rmtree(c.data("s1"))
    content = bytearray((file := c.data("r1") / "tls/revoked").read_bytes())
    content[20] ^= 1
    if not CONTROL:
        file.write_bytes(content[:100] if "--cut" in sys.argv else content)
    c.start("r1")
    c.restore("backup", "--keep-authority")
    if until(lambda: c.api("GET", "/v1/tokens", token=token)[0] == 200, 15):
        say("the relay's warnings on its list:", [line for line in c.log("r1").splitlines() if "revo" in line])
        say([line for line in c.cli("events").text.splitlines() if "relay r1 has" in line])
        return f"the revoked admin token works, and `doctor` exits with {c.cli('doctor', check=False).returncode}"


main(case, 90)
