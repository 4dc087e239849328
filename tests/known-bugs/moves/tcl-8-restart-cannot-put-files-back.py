"""A replica that has made its secret's folder read-only (or with --folder, replaced a file with a folder) never restarts."""

import sys

from lib import CONTROL, main, until


def case(c):
    c.up()
    c.cli("secret", "set", "key", input="hunter22")
    change = "true" if CONTROL else "rm conf; mkdir conf" if "--folder" in sys.argv else "chmod 500 tls"
    files = {"tls/key.pem": dict(secret="key"), "conf": dict(text="a")}
    c.apply(dict(name="web", command=["/bin/sh", "-c", f"echo began; {change}; sleep 2; exit 1"], files=files, cpu=0.05, memory="32MiB"))
    starts = lambda: c.cli("logs", "web", check=False).stdout.count("began")
    until(starts, 20, "the first start")
    if not until(lambda: starts() > 1, 40, step=1):
        return f"no restart in 40 s: {[task.get('reason') for task in c.get('/v1/jobs/web')['tasks']]}"


main(case)
