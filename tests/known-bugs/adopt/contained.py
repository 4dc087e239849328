"""Adds a small image to the cluster of lib.py. Needs root, podman, runc and busybox."""

import os
import re
import shutil
import tarfile

from lib import CannotJudge, S, cluster, must, path, sh, tb, until, write


def image(name, files):
    """Imports busybox and these files into a podman store that only this case's mount namespace has."""
    if not all(map(shutil.which, ("podman", "runc", "busybox"))):
        raise CannotJudge("it needs podman, runc and busybox")
    os.mkdir(path("store"))
    sh("mount", "--bind", path("store"), "/var/lib")
    for folder in ("/run", "/dev/shm"):
        sh("mount", "-t", "tmpfs", "tmpfs", folder)
    if os.stat(sh("podman", "info", "--format", "{{.Store.GraphRoot}}").strip()).st_dev != os.stat(S.tmp).st_dev:
        raise CannotJudge("podman's store is not this case's own")
    os.makedirs(path("image/bin"))
    shutil.copy(shutil.which("busybox"), path("image/bin/busybox"))
    for library in set(re.findall(r"(/\S+) \(0x", sh("ldd", shutil.which("busybox"), check=False))):
        os.makedirs(path("image" + os.path.dirname(library)), exist_ok=True)
        shutil.copy(library, path("image" + library))
    for word in "sh sleep cat ls od".split():
        os.symlink("busybox", path("image/bin/" + word))
    for file, text in files.items():
        os.makedirs(path("image" + os.path.dirname(file)), exist_ok=True)
        write("image" + file, text)
    with tarfile.open(path("image.tar"), "w") as archive:
        archive.add(path("image"), ".")
    sh("podman", "import", "-q", path("image.tar"), name)
    return name


def printed(job):
    """Runs the job, and gives what it prints between << and >>."""
    cluster()
    must("apply", "-", job=job)
    return until(lambda: re.search(r"(?s)<<(.*?)>>", tb("logs", job["name"])[1]), 60, "its output")[1].split()
