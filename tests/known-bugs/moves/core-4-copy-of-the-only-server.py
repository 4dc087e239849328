"""A copy of the only server's folder, started on another machine while the original is down, acknowledges a write that the original never gets.
`--control`: the original keeps running."""

import shutil

from lib import CONTROL, main


def case(c):
    c.up(relays=0, hosts=0)
    c.stop("s1")
    shutil.copytree(c.data("s1"), c.data("s2"))
    if CONTROL:
        c.start("s1")
        c.settle()
    c.names["s2"] = "s1"
    c.empty_shm()
    c.start("s2")
    made = c.token_from("s2")
    c.stop("s1", "s2")
    c.unmount("/dev/shm")
    c.start("s1")
    c.settle()
    if made and c.api("GET", "/v1/jobs", token=made)[0] == 401:
        return "the original lacks a token that its copy acknowledged"


main(case)
