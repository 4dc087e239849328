# PUB-51: `watch --pid` says `kept` while a later port fails every request

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A process opens its health port, and opens its main port after the watch has begun. `--wait` starts the watch at the first port.

**Expected.** The new port is counted, or the verdict is unknown.

**What happened.** 200 of 320 requests got 500. It counted the 120 health checks, had no note, and exited with 0.

**Cause,** from reading the code. `crates/node/watch/src/census.rs:54` looks only at the ports that were found at the start. `--cgroup` uses the same code.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-51-later-port-is-not-watched.py) is expected to fail.
