# TCL-7: the gateway resets a client that reads steadily

**Found by** a model tester, at c6735949.

**How it showed.** A download of 30 MiB that was read at 16 kB/s was reset after 64 s. It passed at 40 kB/s, and at 16 kB/s through a router. This was on loopback, whose buffers are large.

**Cause.** This is inferred. `front/patience.rs` times hyper's polls, and the kernel wakes a writer only once much of its send buffer is free.

**Open.** No fix has been tried yet.

**Test.** `tcl-7-gateway-cuts-a-steady-reader.py` in `tests/known-bugs/moves` is expected to fail.
