"""XS-1. With 900 services that call each other, `status` fails and `/metrics` outlasts a scrape.

Each service calls five of those that were deployed before it, so there is no cycle. Nothing else happens.
Each server has four CPUs, as docs/install.md advises for this size. `--control` leaves `calls` out.
"""

import os
import random
import time

from cell import CONTROL, CannotJudge, background, each, main, option, say, service

SERVICES, CALLS = option("--services", 900), 0 if CONTROL else option("--calls", 5)
SCRAPE_TIMEOUT = 10  # the default of Prometheus


def timed(work):
    began = time.time()
    return work(), time.time() - began


def case(c):
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    c.prefix = {name: ["taskset", "-c", cpus] for name in ("s1", "s2", "s3")}
    c.up()
    c.add("w1", option("--hosts", 1000))
    c.settle()
    names, rng = [f"svc-{n}" for n in range(SERVICES)], random.Random(1)
    calls = {name: rng.sample(names[:n], min(n, CALLS)) for n, name in enumerate(names)}
    each(lambda name: c.put(name, service(300 if name == "svc-0" else 3) | (dict(calls=calls[name]) if calls[name] else {})), names)
    say(f"{SERVICES} services run, with {sum(map(len, calls.values()))} calls between them")
    say(f"before the calls are counted, /metrics takes {timed(lambda: c.api('GET', '/metrics', via='s2'))[1]:.1f} s")
    time.sleep(40)
    if CALLS and not any(it.get("calls_per_request") for it in c.get(f"/v1/jobs/{names[-1]}").get("calls", [])):
        raise CannotJudge("no calls were counted")

    wrong, used, read = [], c.cpu("s2"), lambda path: timed(lambda: c.api("GET", path, via="s2", timeout=90)[0])
    status, seconds = read("/metrics")
    say(f"/metrics gets {status} after {seconds:.1f} s, and takes {c.cpu('s2') - used:.0f} s of CPU")
    if status != 200 or seconds > SCRAPE_TIMEOUT:
        wrong.append(f"/metrics took {seconds:.0f} s")
    readers = [background(lambda path=path: read(path)) for path in ("/metrics", "/v1/fleet")]
    time.sleep(0.3)
    status, seconds = read("/v1/jobs/svc-0/endpoints")
    say(f"beside one scrape and one dashboard's call, the endpoints of a job with 300 replicas get {status} after {seconds:.1f} s")
    if status != 200 or seconds > 5:
        wrong.append(f"discovery took {seconds:.0f} s")
    for reader in readers:
        reader.join()
    done, seconds = timed(lambda: c.cli("status", check=False))
    say(f"`status` exits with {done.returncode} after {seconds:.1f} s", *(done.text.splitlines()[:2] if done.returncode else []))
    if done.returncode:
        wrong.append("`status` failed")
    return ", and ".join(wrong)


main(case)
