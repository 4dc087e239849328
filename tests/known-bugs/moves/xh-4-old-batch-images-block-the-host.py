"""XH-4: the images of batch jobs that have ended fill the disk for good, and guaranteed work cannot start.

A batch job runs three versions, each with its own tag, as the manual advises. Then it is stopped, and a guaranteed job is applied.
`--control` brings as many bytes with `fetch`.
"""

import time

from downloads import Source, free, own_podman, small_disk, web_job
from lib import CONTROL, CannotJudge, main, say, until


def case(c):
    disk = small_disk(c, 6144, 560)
    own_podman(c, disk)
    source = Source(200)
    c.up()
    for tag in "123":
        own = dict(fetch=[source.file(f"model-{tag}", tag.encode() * (110 << 20))]) if CONTROL else dict(image=source.image(tag, 110, level=1))
        done = c.apply(dict(name="etl", tasks=1, cpu=0.1, memory="256MiB", command=["/bin/true"]) | own, "--wait", "--timeout", "15s", check=False)
        say(f"version {tag} exits with {done.returncode}, and {free(disk)} MiB are free")
        if tag == "1" and done.returncode:
            raise CannotJudge(done.text)
    c.cli("stop", "etl", check=False)
    time.sleep(6)
    answers = []
    runs = until(lambda: answers.append(c.apply(web_job(), check=False)) or c.ports("web"), 35, step=2)
    say(f"{free(disk)} MiB are free\n", answers[-1].text, "\n", c.cli("hosts").text)
    if not runs:
        return "with no batch task left, a guaranteed job cannot start, because the batch job's old images hold the disk"


main(case)
