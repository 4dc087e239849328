"""A cluster of one moves to another machine as the manual says, while the two servers cannot reach each other's feed port (7403). --control: they can."""

import shutil
import sys

from lib import CONTROL, Load, main, need, say, sleep, until


def case(c):
    c.build(servers=2)
    need(lambda: c.call("s1", "DELETE", "/v1/cluster/members/s2")[0] == 200, 30, "the removal of s2")
    c.kill("s2")
    shutil.rmtree(c.root / "s2/data")
    load = Load(c.service(), rate=10)
    sleep(12)
    load.on = False
    sleep(3)
    if "--running" not in sys.argv:
        c.call("s1", "DELETE", "/v1/jobs/web")
    sleep(12)
    count = lambda s: [p["requests"] for p in c.read(s, "/v1/report?job=web")["promises"]]
    before = count("s1")
    if not CONTROL:
        c.inside(
            "s1",
            "nft",
            f"add table ip cut; add chain ip cut i {{ type filter hook input priority 0; }}; add rule ip cut i ip saddr {c.nodes['s2'].ip} tcp dport 7403 drop",
        )
    (c.root / "s2.token").write_text(c.call("s1", "POST", "/v1/join-tokens", dict(role="server", name="s2", ttl_seconds=86400))[1]["token"])
    c.start("s2")

    def up():
        rows = c.cli("s1", "cluster", "members").splitlines()[1:]
        return len(rows) == 2 and all(r.endswith(" up") and "catching" not in r for r in rows)

    if not until(up, 60, 1):
        say(c.cli("s1", "cluster", "members"))
        return False
    say(c.cli("s1", "cluster", "members"), c.cli("s1", "cluster", "remove", "s1"))
    c.kill("s1")
    sleep(15)
    after = [p["requests"] for p in (c.get("s2", "/v1/report?job=web") or {}).get("promises", [])]
    say("before", before, "after", after)
    return before != after


main(case)
