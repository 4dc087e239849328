"""XH-4: the images of batch jobs that have ended stay on the disk for good, so a later version cannot start.

A batch job runs three versions, each with its own tag, as the manual advises.
`--control` brings as many bytes with `fetch`.
"""

from downloads import Source, free, own_podman, small_disk
from lib import CONTROL, CannotJudge, main, say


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
    if done.returncode:
        return f"the third version cannot start, because the images of the first two hold the disk: {done.text}"


main(case)
