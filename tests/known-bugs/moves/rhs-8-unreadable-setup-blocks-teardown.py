"""Right: `agent-teardown` ends a host's tasks though its `setup` file cannot be read. Control: it can be read."""

from lib import CONTROL, ask, main


def case(c):
    c.extra["h1"] = ["--volume-dir", c.root / "vols"]
    c.up()
    c.apply(c.store(), "--wait")
    port = c.port("db")
    c.stop("h1")
    [setup] = c.root.glob("tasks/*/private/setup")
    if not CONTROL:
        setup.rename(c.root / "aside")
        setup.symlink_to(setup)
    said = c.teardown("h1").text
    lives = ask(port, "pid")
    if setup.is_symlink():
        (c.root / "aside").rename(setup)
    return lives and f"the task runs on; teardown said: {said}"


main(case)
