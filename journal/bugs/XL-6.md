# XL-6: a hung job gets another job's gRPC calls cancelled

**Found by** a model tester, at 5d7a47e3.

**Trigger.** One job's replica is paused, with 1,200 calls of 100 kB sent to it. A second, guaranteed job gets 250 such calls at once, which is half of its promised second.

**Expected.** The second job's calls pass.

**What happened.** 112 to 442 of 1,000 ended in `CANCELLED`, through a router or a gateway (`--gateway`). 4 of 4 runs, and 3 controls passed. 0.5.0 passes.

**Cause,** from reading the code. As in XL-5. The hung job takes about 900 of the 1,024 seats, though it holds under a fifth of the proxy's places.

**Open.** [Its test](../../tests/known-bugs/moves/xl-6-hung-job-cancels-anothers-calls.py) is expected to fail.
