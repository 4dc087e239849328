"""XH-6: a batch task whose own `fetch` fills the disk uses no retry, and downloads it again and again.

The disk has 450 MiB free, and the file has 600 MiB. `--control` has the task download the same file itself, with curl.
"""

from downloads import Source, small_disk
from lib import CONTROL, CannotJudge, main, say


def case(c):
    small_disk(c, 6144, 450)
    source = Source(50)
    input = source.file("input", bytes(600 << 20))
    c.up()
    own = dict(command=["curl", "-so", "input", input["url"]]) if CONTROL else dict(command=["/bin/true"], fetch=[input])
    done = c.apply(dict(name="etl", tasks=1, retries=0, cpu=0.1, memory="256MiB") | own, "--wait", "--timeout", "70s", check=False)
    say(f"`apply --wait` exits with {done.returncode} after {source.sent >> 20} MiB were sent: {done.text[-400:]}")
    say(c.cli("status", "etl").text, "\n", c.cli("events").text[-1200:])
    if done.returncode != 4 and source.sent > 450 << 20:
        return f"with `retries = 0` the job has not failed, and has downloaded {source.sent >> 20} MiB"
    if not source.sent:
        raise CannotJudge("nothing was downloaded")


main(case)
