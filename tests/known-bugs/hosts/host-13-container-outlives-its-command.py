"""A container's command exits, and leaves a child that still has its standard output. A batch task must end with the command's code, and
a replica must be restarted. Needs podman, runc and busybox. --control: the same jobs with no image."""

from hostlib import CONTROL, NoVerdict, busybox_image, main, shell_job, until


def case(c):
    image = {} if CONTROL else dict(image=busybox_image(c.root, "localhost/busybox:1"))
    c.up("h1")
    c.must("apply", "-", job=shell_job("web", "sleep 999 & echo serving; sleep 5; echo crashing; exit 1", **image))
    code, _ = c.tb("run", "-", "--wait", "--timeout", "20s", job=shell_job("work", "sleep 999 & echo done; exit 0", tasks=1, **image), show=True)
    if "done" not in c.must("logs", "work", show=True):
        raise NoVerdict("the batch task did not run")
    restarted = until(lambda: c.must("logs", "web").count("serving") > 1, 15)
    c.must("logs", "web", show=True)
    c.must("status", "web", show=True)
    return code != 0 or not restarted


main(case)
