"""B rolls out and crashes every 6 s. Another deploy fails within that minute. B is put back for good. --control: no other deploy."""

from lib import CONTROL, CannotJudge, main, until
from versions import WEB, serving, up, web


def case(c):
    up(c)
    job = lambda b, script: web("web", b, command=["sh", "-c", script, WEB], replicas=2)
    c.apply(job("A", 'exec python3 -c "$0"'), "--wait")
    c.apply(job("B", 'timeout 6 python3 -c "$0"; exit 1'), "--wait")
    if not CONTROL and c.apply(job("C", "exit 1"), "--wait", check=False).returncode != 4:
        raise CannotJudge("C did not fail")
    if not until(lambda: serving(c, "web") == ["A", "A"], 70, step=1):
        return f"B still crashes after 70 s:\n{c.cli('status', 'web').text}\n{c.cli('rollback', 'web', check=False).text}"


main(case)
