"""YL-4. An exec request is repeated under its Idempotency-Key, with another token, as after a token's rotation.
--control: the repeat has the same token."""

import time

from lib import CONTROL, say
from proxies import main


def case(c):
    c.up()
    c.apply(dict(name="db", command=["sleep", "1000"], cpu=0.01, memory="64MiB", **{"class": "reserved"}), "--wait")
    old, new = (c.cli("token", "create", name, "--role", "deployer").stdout.strip() for name in ("ci-old", "ci-new"))
    for token in (old, old if CONTROL else new):
        status, answer = c.api(
            "POST", "/v1/jobs/db/exec", dict(command=["sh", "-c", "echo ran >> runs; exec sh"]), token=token, headers={"Idempotency-Key": "fix-17"}
        )
        say(status, answer)
    if status == 200:
        c.api("POST", "/v1/jobs/db/exec/input", dict(session=answer["session"], offset=0, stdin="ZWNobyB0eXBlZCA+IHR5cGVkCg=="), token=token)
    time.sleep(1)
    events = [e["token"] for e in c.get("/v1/events")["events"] if e["kind"] == "exec"]
    runs = c.cli("exec", "db", "--", "cat", "runs").stdout.count("ran")
    say(f"it ran {runs} times; exec events name {events}; the last session took input: {c.cli('exec', 'db', '--', 'cat', 'typed', check=False).text}")
    say("audit lines:", [line for line in c.log("s1").splitlines() if "audit" in line and "/exec" in line])
    return runs > 1 and f"one key ran the command {runs} times, with {len(events)} exec event"


main(case)
