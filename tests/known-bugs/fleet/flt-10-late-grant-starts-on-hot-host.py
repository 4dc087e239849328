"""FLT-10: a grant that is 12 s on its way starts on a host whose service has been over target for 11 s. With `--control` the breach is over after 4 s, as the grant arrives."""

import signal

from lib import CONTROL, Load, Unjudged, main, now, say, sleep


def case(c):
    c.build(servers=1, relays=1, hosts=1)
    load = Load(c.service(), rate=50)
    sleep(10)
    started = c.root / "started"
    started.mkdir()
    started.chmod(0o777)
    c.send("r1", signal.SIGSTOP)
    status, body = c.call(
        "s1",
        "PUT",
        "/v1/jobs/new",
        dict(command=["/bin/sh", "-c", f"touch {started}/new; exec sleep 99"], promise="p99 under 100 ms at 5 rps", cpu=0.05, memory="16MiB"),
    )
    if status != 200:
        raise Unjudged(body)
    load.path, hot = "/err", now()
    sleep(4 if CONTROL else 12)
    c.send("r1", signal.SIGCONT)
    if CONTROL:
        load.path = "/ok"
    cooled = now() + (0 if CONTROL else 5)
    sleep(5)
    began = (started / "new").stat().st_mtime if (started / "new").exists() else None
    web = c.read("s1", "/v1/jobs/web/why")["summary"]
    say(
        f"granted at an age of {body['placements'][0]['measurement_age_ms']} ms;",
        f"started {began - hot:.1f} s into a breach of {cooled - hot:.0f} s;" if began else "never started;",
        web,
    )
    say([(e["kind"], e.get("reason")) for e in c.events() if e.get("job") == "new"])
    return began is not None and began < cooled


main(case)
