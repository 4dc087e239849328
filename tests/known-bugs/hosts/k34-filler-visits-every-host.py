"""K34. A batch task with no retries fills the task disk from outside its folder, and fails. It must not be run on other hosts' disks.
Each host has a disk of 200 MiB. --control: it fills the disk from its own folder."""

import os

from hostlib import CONTROL, main, read, say, sh, shell_job


def case(c):
    hosts = ["h1", "h2", "h3"]
    for host in hosts:
        os.mkdir(disk := f"{c.root}/{host}")
        sh("mount", "-t", "tmpfs", "-o", "size=200m,mode=755", "tmpfs", disk)
        os.mkdir(disk + "/tmp")
        os.chmod(disk + "/tmp", 0o1777)
    c.up(*hosts)
    where = "." if CONTROL else f"{c.root}/$TAILBOUND_HOST/tmp"
    script = f"echo $TAILBOUND_HOST >> {c.out}/visits; n=0; while fallocate -l 2M {where}/$((n += 1)); do :; done; exit 1"
    c.must("run", "-", job=shell_job("download", script, tasks=1, memory="512MiB"))
    c.tb("wait", "download", "--timeout", "25s", show=True)
    c.tb("hosts", show=True)
    say("it ran on", visits := read(c.out + "/visits").split())
    return len(visits) > 1


main(case)
