# XL-3: requests within the promised rate are refused, because of the best-effort half

**Found by** a model tester, at 5d7a47e3.

**Trigger.** The promise is for 100 a second. A caller sends 90 at once, every 1.1 s. It is best-effort and alone, or (`--flood`) it is a gateway, while best-effort jobs on seven hosts send too much.

**Expected.** None of its requests is refused.

**What happened.** Alone, 121 to 146 of 1,620 were refused, and `report` called them "above its promised rate". 4 of 4 runs, and 4 controls passed.
With `--flood`, 387 of the gateway's 1,620 were refused while best-effort requests were served. 2 of 2 runs, and 2 controls passed.

**Cause,** from reading the code. `core/routing/src/limiter.rs:137`. Best-effort callers may use half of the bucket. At a coordinator they keep that half spent, so committed callers have only the other.

**Open.** [Its test](../../tests/known-bugs/moves/xl-3-best-effort-bursts-are-refused.py) is expected to fail.
