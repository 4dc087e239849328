"""A container prints whole short lines, one write each, to stdout and to stderr. Those on stdout hold a secret. runc copies the two streams
apart, in pieces that end in mid-line, so lines are torn and the secret is not masked. Needs podman, runc, busybox. --control: no image."""

import re

from hostlib import CONTROL, NoVerdict, busybox_image, main, say, shell_job

SECRET = "Zq8Xv41mPw7Rt2Ky9Lb5Nc3Hd6Fg0JsA"
# `dd` prints one line with each write.
SCRIPT = """i=0; while [ $i -lt 40000 ]; do echo "connecting to postgres://shop:$PASSWORD@db/shop try $((100000+i))"; i=$((i+1)); done > out
i=0; while [ $i -lt 20000 ]; do echo "warning number $((100000+i))"; i=$((i+1)); done > err
dd if=err bs=22 status=none >&2 & dd if=out bs=82 status=none; wait"""


def case(c):
    image = {} if CONTROL else dict(image=busybox_image(c.root, "localhost/busybox:1"))
    c.up("h1")
    c.must("secret", "set", "db", text=SECRET)
    c.must("run", "-", "--wait", "--timeout", "90s", job=shell_job("work", SCRIPT, tasks=1, secrets=dict(PASSWORD="db"), **image))
    lines = [line.split(" | ", 1)[-1] for line in c.must("logs", "work", "--all").splitlines()]
    if len(lines) < 59000:
        raise NoVerdict(f"only {len(lines)} lines")
    torn = [l for l in lines if not re.fullmatch(r"warning number \d+|connecting to postgres://shop:\[secret\]@db/shop try \d+", l)]
    shown = [l for l in torn if SECRET[:12] in l or SECRET[-12:] in l]
    say(f"{len(lines)} lines, {len(torn)} torn, {len(shown)} with 12 or more characters of the secret", *shown[:4], sep="\n")
    return bool(torn)


main(case)
