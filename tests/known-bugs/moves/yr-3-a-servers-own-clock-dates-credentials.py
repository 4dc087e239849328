"""Three servers. The leader's clock is wrong, which moves no fleet time. It dates rescue tokens and certificates all the same.
`--control` leaves the clock right."""

import subprocess
import time

from clocks import main
from lib import CONTROL, say, until


def case(c):
    for s in ("s1", "s2", "s3"):
        c.clock(s, 0)
    c.up(servers=3)
    leader, wrong = c.leader(), []
    for by in (86400, -1200):
        env = c.clock(leader, 0 if CONTROL else by)
        time.sleep(3)
        token = c.run("server", "--data-dir", c.data(leader), "--rescue-token", env=env).stdout.strip()
        life, status = int(token.split("_")[2]) / 1000 - time.time(), c.api("GET", "/v1/tokens", token=token)[0]
        say(f"clock {by:+} s: fleet time is off by {c.off_by(leader)}; a new rescue token has {life:.0f} s to live, and gets {status}")
        if abs(life - 900) > 30:
            wrong.append(f"a rescue token lasts {life:.0f} s")
    c.clock(leader, 0 if CONTROL else -100 * 86400)
    time.sleep(3)
    say("clock -100 days: the leader is", c.leader(), "and fleet time is off by", c.off_by(leader))
    c.hosts.append("h2")
    c.join_token("h2")
    c.start("h2")
    joined = until(lambda: "h2" in c.fresh(), 15)
    say(
        "h2 joined:",
        bool(joined),
        subprocess.run(["openssl", "x509", "-enddate", "-noout", "-in", c.data("h2") / "tls/node.crt"], capture_output=True, text=True).stdout,
    )
    c.clock(leader, 0)
    if not joined:
        healed = until(lambda: "h2" in c.fresh(), 75)
        say("75 s after the clock was set right, joined:", bool(healed), "\n" + c.log("h2")[-1200:])
        wrong.append("a new host got a certificate that had expired" + ("" if healed else ", and stayed out after the clock was mended"))
    return "; ".join(wrong)


main(case, 200)
