"""A task of an agent without root has the right to read that agent's key. `--control`: the agent has root."""

from lib import CONTROL, CannotJudge, main


def case(c):
    if not CONTROL:
        c.without_root("h1")
    c.up()
    if not (key := next(c.data("h1").rglob("*.key"), None)):
        raise CannotJudge("the agent has no key file")
    c.apply(dict(name="look", command=["/bin/sh", "-c", f"test -r {key} && echo readable; true"], tasks=1, cpu=0.1, memory="32MiB"), "--wait")
    if "readable" in c.cli("logs", "look").stdout:
        return f"the task may read {key.name}"


main(case)
