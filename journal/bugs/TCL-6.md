# TCL-6: a rollback makes the gateway serve an expired certificate

**Found by** a model tester, at c6735949.

**How it showed.** Version 2 moved `tls` to a new secret, and the old certificate then expired. `rollback --wait` exited with 0, and HTTPS was broken.
The manual promises these checks only for `apply` and `secret set`.

**Cause.** For a rollback, `check_routes` asks only whether the secret exists.

**Open.** No fix has been tried yet.

**Test.** `tcl-6-rollback-serves-an-expired-certificate.py` in `tests/known-bugs/moves` is expected to fail.
