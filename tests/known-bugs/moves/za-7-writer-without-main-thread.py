"""ZA-7: a replica restarts while another process has one of its files open for writing.

The writer's main thread has ended, or with `one` it has mounted that file under another name. `--control` is a plain writer.
"""

import os
import pathlib
import subprocess
import sys
import time

from lib import CONTROL, ask, main, say, until


def case(c):
    c.own_volume_dir()
    c.extra["h1"] = ["--drain-delay", "200ms"]
    c.up()
    job = c.store()
    c.apply(job, "--wait")
    bad = []
    ask(c.port("db"), "put a")
    d = pathlib.Path(c.volumes("db")[0]["path"]) / "data"
    (c.root / "m").mkdir()
    W = "import os,time,sys,threading,ctypes\nf=open(sys.argv[1],'r+')\n"
    for what, argv in [
        ("rdwr", ["python3", "-c", W + "time.sleep(99)", d / "keys"]),
        ("own mount", ["unshare", "-m", "sh", "-c", f"mount --bind {d} {c.root}/m; exec sleep 99 3>>{c.root}/m/keys"]),
        ("one file mounted", ["unshare", "-m", "sh", "-c", f"touch {c.root}/f; mount --bind {d}/keys {c.root}/f; exec sleep 99 3>>{c.root}/f"]),
        ("main thread ended", ["python3", "-c", W + "threading.Thread(target=time.sleep,args=(99,)).start(); ctypes.CDLL(None).pthread_exit(0)", d / "keys"]),
    ]:
        if what.split()[0] not in (["rdwr"] if CONTROL else sys.argv[1:] or ["main"]):
            continue
        pid = int(ask(c.port("db", 45), "pid"))
        c.running["w"] = subprocess.Popen(argv)
        time.sleep(1)
        os.kill(pid, 9)
        time.sleep(0.5)
        up = until(lambda: any(ask(p, "pid") for p in c.ports("db")), 9)
        say(what, "STARTED" if up else c.cli("status", "db").text[-250:])
        c.stop("w", how=9)
        if up:
            bad.append(what)
    return bad


main(case, 170)
