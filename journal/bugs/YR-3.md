# YR-3: one server's own clock dates rescue tokens and certificates

**Found by** a model tester, at 5d7a47e3.

**How it showed.** The leader's clock was wrong, and fleet time was right. A day ahead, its rescue token lasted a day. 20 minutes behind, that token got 401 at once.
100 days behind, it enrolled a host with a certificate that had expired, and the host stayed out after the clock was mended. It showed in 2 of 2 runs.

**Cause.** `startup.rs` and `routes/enrolment.rs` of the server use `clock::wall()`. Nothing limits a rescue token's remaining life, and a joining node does not check its certificate's end, as a renewal does.

Open.
