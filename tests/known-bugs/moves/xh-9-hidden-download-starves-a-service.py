"""XH-9: a running batch task keeps its download on the disk, is never evicted for it, and a guaranteed service's writes fail.

The task fetches 400 MiB, reads its copy, deletes that and works on. The service's volume then grows by 1,000 MiB, at 40 MB/s.
The disk had 1,200 MiB free. `--control` has the task keep its copy, so that the agent sees it.
"""

import time

from downloads import Source, free, small_disk, web_job
from lib import CONTROL, main, say, until

GROW = """import os, time
while not os.path.exists(os.environ["GO"]): time.sleep(0.1)
try:
    for i in range(100):
        os.posix_fallocate(os.open(f"{os.environ['VOLUME_DATA']}/{i}", os.O_WRONLY | os.O_CREAT), 0, 10 << 20); time.sleep(0.25)
    result = "ok"
except OSError as error: result = f"after {i * 10} MiB: {error}"
with open(os.environ["GO"], "w") as f: f.write(result)
time.sleep(3600)
"""


def case(c):
    disk, source = small_disk(c, 6144, 1200), Source(200)
    c.up()
    (c.root / "notes").mkdir()
    go = c.root / "notes/go"
    db = web_job("db", command=["/usr/bin/python3", "-c", GROW], volumes=["data"], env=dict(GO=str(go)))
    c.apply({key: value for key, value in db.items() if key != "ready"})
    script = f"cksum input; {'' if CONTROL else 'rm input;'} echo read; sleep 3600"
    c.apply(dict(name="etl", tasks=1, cpu=0.1, memory="256MiB", command=["/bin/sh", "-c", script], fetch=[source.file("input", bytes(400 << 20))]))
    until(lambda: "read" in c.cli("logs", "etl", check=False).stdout, 40, "the batch task", step=0.5)
    say(free(disk), "MiB are free")
    (draft := c.root / "notes/draft").touch()
    draft.chmod(0o666)
    draft.rename(go)
    result = until(go.read_text, 60, "the service")
    time.sleep(8)
    say(f"the service: {result}. 8 s later, {free(disk)} MiB are free\n", c.cli("status", "etl").text)
    if result != "ok":
        return "the guaranteed service ran out of disk while a batch task's download held 400 MiB"


main(case)
