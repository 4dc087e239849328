"""A canary file raises `replicas` to 3. `scale 3`, then `rollback`. --control: the file has 2."""

from lib import CONTROL, main
from versions import serving, up, web


def case(c):
    up(c)
    c.apply(web("web", "A"), "--wait")
    c.apply(web("web", "B", replicas=2 if CONTROL else 3, canary=dict(replicas=1)))
    c.cli("scale", "web", 3)
    c.cli("rollback", "web", "--wait")
    if (got := serving(c, "web")) != ["A"] * 3:
        return f"the scale is lost: {got}"


main(case)
