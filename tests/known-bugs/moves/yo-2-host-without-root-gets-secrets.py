"""YO-2: a host that loses root, and keeps its key, is sent the secrets of its tasks.

A root agent runs a job with a volume and a secret. The host is torn down, its folders are given to
an ordinary user, and the agent starts as that user. No token allowed secrets without root. Another team's
task then looks for the secret. `--control` enrols the host afresh.
"""

import shutil
import subprocess
import time

from lib import CONTROL, NOBODY, ask, main, say, until

SECRET = "hunter-22"


def case(c):
    c.own_volume_dir()
    c.up()
    c.cli("secret", "set", "pw", input=SECRET)
    c.apply(c.store(secrets=dict(PW="pw")), "--wait")
    assert ask(c.port("db"), "put a") == "ok"
    c.stop("h1")
    assert c.teardown("h1").returncode == 0
    shutil.rmtree(c.root / "tasks", ignore_errors=True)

    old = c.data("h1")
    c.without_root("h1")
    if CONTROL:
        c.join_token("h1")
    else:
        shutil.move(old, c.data("h1"))
    subprocess.run(["chown", "-R", f"{NOBODY}:{NOBODY}", c.root / "home", c.root / "volumes"], check=True)
    c.start("h1")
    until(lambda: "a user for each job" in c.cli("hosts").text, 20, "the agent without root")
    time.sleep(30)

    c.cli("team", "set", "other", "--cpu", "1", "--memory", "1GiB")
    token = c.cli("token", "create", "dev", "--role", "deployer", "--team", "other").stdout.strip()
    # It reads only this cluster's task folder.
    look = f"grep -rhao 'hunter-[0-9]*' {c.root / 'tasks'}/*/private/tasks/*/record | grep 2 | rev; sleep 600"
    c.apply(dict(name="look", command=["/bin/sh", "-c", look], cpu=0.1, memory="32MiB"), "--wait", token=token)
    is_read = until(lambda: SECRET[::-1] in c.cli("logs", "look", token=token, check=False).text, 5)
    served = [ask(port, "env PW") for port in c.ports("db")]
    say("the replica has", served, "|", c.cli("why", "db").text[:400])
    if is_read or SECRET in served:
        return f"30 s later the replica runs without root, with its secret: {SECRET in served}; another team's task read it: {bool(is_read)}"


main(case, 120)
