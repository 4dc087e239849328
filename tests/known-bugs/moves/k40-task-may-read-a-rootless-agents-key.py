"""An agent runs without root, and its task has the right to read the agent's `tls` folder. Control: the agent is root."""

from lib import CONTROL, main, until


def case(c):
    if not CONTROL:
        c.without_root("h1")
    c.up()
    script = f'verdict=closed; for f in {c.data("h1")}/tls/*; do [ -r "$f" ] && verdict=open; done; echo "it is $verdict"'
    c.apply(dict(name="look", command=["sh", "-c", script], tasks=1), "--wait")
    said = until(lambda: "it is" in (text := c.cli("logs", "look").text) and text, 10, "the task's output")
    if "it is open" in said:
        return "the task may read the agent's key"


main(case)
