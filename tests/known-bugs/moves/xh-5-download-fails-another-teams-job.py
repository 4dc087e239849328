"""XH-5: one batch job's `fetch` uses up the disk's reserve, and a smaller job of another team is failed for it.

The disk has 12 GiB, so its reserve is 614 MiB, and 1,000 MiB are free. Team a's task holds 80 MiB and writes no more.
Team b's job then fetches 500 MiB. `--control` has team b's task download the same file itself, with curl.
"""

from downloads import Source, free, small_disk
from lib import CONTROL, main, say, until


def case(c):
    disk, source = small_disk(c, 12288, 1000), Source(20)
    input = source.file("input", bytes(500 << 20))
    c.up()
    for team in "ab":
        c.cli("team", "set", team)
    c.apply(dict(name="small", team="a", tasks=1, cpu=0.1, memory="256MiB", command=["/bin/sh", "-c", "fallocate -l 80M part && sleep 40"]))
    until(lambda: free(disk) < 930, 20, "team a's file")
    own = dict(command=["curl", "-so", "input", input["url"]]) if CONTROL else dict(command=["/bin/true"], fetch=[input])
    c.apply(dict(name="large", team="b", tasks=1, cpu=0.1, memory="256MiB") | own)
    done = c.cli("wait", "a/small", "--timeout", "70s", check=False)
    say(f"team b has received {source.sent >> 20} MiB. `wait a/small` exits with {done.returncode}: {done.text}")
    say(c.cli("status", "b/large").text)
    if done.returncode == 4:
        return "team a's job failed for the room that team b's download took"


main(case)
