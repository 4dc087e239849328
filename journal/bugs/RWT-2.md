# RWT-2: a task whose proxy listens on an undeclared port had no requests

A model tester found this in the fix of [FIG-26](FIG-26.md). The client had 200 requests, and Tailbound none at a coverage of 1. The proxy's calls to `PORT` were left out as the
task's own, although nothing else counted those requests.

Now only a call to a named port is left out, and only within a second of a client's request at `PORT`. A proxy on a named port that calls `PORT` counts twice again.

The test is `requests_that_a_task_passes_on_from_an_undeclared_port_count` in `crates/tailbound/tests/peers/watching.rs`, seen to fail on the program before this fix.

**Expected failure.** `tests/known-bugs/moves/rwt-2-proxy-on-a-named-port-counts-twice.py` shows what is open.
