# XL-1: refusals never end, though the service keeps its target

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A service with no limit of capacity gets twice its promised rate. It is slow for one second. Then either:
two gateways share the traffic, and it now takes 70% of its target in place of 10%;
or (`--bursts`) one gateway gets the requests 150 at a time, and it takes a fifth of its target as before.

**Expected.** The refusals end. The controls, which have the same traffic with no slow second, refuse nothing.

**What happened.** 47% of the requests were refused for as long as the run lasted, once 200 s, with no late answer. `status` said `holding`.
4 of 4 runs and 3 controls, and with `--bursts` 3 of 3 and 2 controls. With one gateway and even traffic, the refusals ended after about 10 s.

**Cause,** from reading the code. `core/routing/src/limiter.rs`. Each refusal renews the limit (146), which is lifted only after a time with none (131).
With two proxies, `calm` is never learned again while a limit stands (230), so `room` stays under 1 and the limit sinks. With bursts, the limit is held to a multiple of the mean number open (241), which is far under the peak.

**Open.** [Its test](../../tests/known-bugs/moves/xl-1-refusals-never-end.py) is expected to fail.
