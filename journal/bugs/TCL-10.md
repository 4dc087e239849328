# TCL-10: HTTP/1.1 trailers are dropped unless `Trailer` announces them

**Found by** a model tester, at c6735949.

**How it showed.** Routers and gateways dropped them from both requests and answers. They passed when sent directly.

**Cause.** This is inferred: hyper writes only the trailers that were announced.

**Open.** No fix has been tried yet.

**Test.** `tcl-10-trailers-dropped.py` in `tests/known-bugs/moves` is expected to fail.
