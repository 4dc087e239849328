"""The agent is restarted in order (SIGTERM) while a batch job's containers end. Once the job is over, no copy of its image may be left.
Needs podman, runc, busybox. --control: no restart."""

import signal

from hostlib import CONTROL, busybox_image, main, say, sh, shell_job, until


def case(c):
    image = busybox_image(c.root, "localhost/busybox:1")
    c.up("h1")
    listed = lambda: sh("podman", "ps", "--all", "--external", "--format", "{{.Names}} {{.Status}}").stdout.splitlines()
    c.must("run", "-", job=shell_job("work", "sleep 1", tasks=60, image=image, cpu=0.01, memory="32MiB"))
    until(lambda: c.job("work")["counts"]["succeeded"] >= 25, 120, "some tasks")
    if not CONTROL:
        c.kill("h1", signal.SIGTERM)
        c.start_agent("h1")
    c.tb("wait", "work", "--timeout", "120s", show=True)
    until(lambda: not listed(), 40, step=1)
    left = listed()
    sh("podman", "image", "prune", "--all", "--force")
    say(f"{len(left)} containers are left: {left[:30]}; images after `podman image prune --all`: {sh('podman', 'images', '-q').stdout.split()}")
    return bool(left)


main(case)
