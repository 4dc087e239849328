"""A token is revoked while the only relay is down. After a restore into an empty folder it works again. `--control`: the relay stays up."""

from lib import CONTROL, main


def case(c):
    c.up()
    token = c.cli("token", "create", "ci", "--role", "reader").stdout.strip()
    c.cli("snapshot", "save", c.root / "backup")
    if not CONTROL:
        c.stop("r1")
    c.cli("token", "revoke", "ci")
    c.restore_afresh(c.root / "backup")
    c.start("r1")
    c.settle()
    if c.api("GET", "/v1/jobs", token=token)[0] == 200:
        return "the revoked token works"


main(case)
