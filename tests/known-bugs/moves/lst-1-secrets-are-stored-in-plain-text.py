"""A secret is in plain text in the server's folder or in a backup. `--control`: it is never set."""

import secrets

from lib import CONTROL, main


def case(c):
    c.up(relays=0, hosts=0)
    value = secrets.token_urlsafe(24)
    if not CONTROL:
        c.cli("secret", "set", "password", input=value)
    c.cli("snapshot", "save", c.root / "backup")
    if plain := [it.name for it in (c.root / "backup", *c.data("s1").rglob("*")) if it.is_file() and value.encode() in it.read_bytes()]:
        return f"the secret can be read in {plain}"


main(case)
