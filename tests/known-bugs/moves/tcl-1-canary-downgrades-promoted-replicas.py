"""A canary that is applied late in a promoted version's rollout puts the version before that back on the upgraded volumes."""

from lib import CONTROL, ask, main, until


def case(c):
    c.up()
    command = ["/bin/sh", "-c", f"printf $V >> $VOLUME_DATA/ran; echo ran $(cat $VOLUME_DATA/ran); exec /usr/bin/python3 {c.root}/store.py"]
    version = lambda number: c.store(command=command, replicas=4, cpu=0.05, env=dict(V=number), canary=dict(replicas=1))
    count = lambda number: [ask(port, "env V") for port in c.ports("db")].count(number)
    c.apply(version("1"), "--wait")
    c.apply(version("2"))
    until(lambda: count("2"), 40, "the first canary")
    c.cli("promote", "db", *["--wait"] * CONTROL)
    until(lambda: count("2") >= 3, 90, "three promoted replicas")
    c.apply(version("3"))
    until(lambda: count("3"), 40, "the second canary")
    downgraded = lambda: c.cli("logs", "db", check=False).stdout.count("ran 121")
    until(lambda: downgraded() > 1, 35, step=1)
    if downgraded():
        return f"nothing failed or was rolled back, but {downgraded()} volumes went from version 1 to 2, and back to 1"


main(case)
