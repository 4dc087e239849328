# The router repeated requests that `idempotent` did not list

**Found by** a model tester.

**How it showed.** With `idempotent = ["POST /orders/{id}:quote"]` and a replica that broke off, `POST /orders/7:pay` was delivered three times.
So was `POST /orders/checkout` under `/orders/{id:[0-9]+}`.

**Cause.** The matcher was written for `spans`, where too wide a match costs little. Any part that began like a blank matched everything.

**Fix.** Text after a blank must match too. A job file whose `idempotent` has a condition that the router cannot check is refused.

**Tests.** `text_after_a_blank_must_match_too` in `requests/src/filter.rs`, and the refusals in `jobfile/tests/reading.rs`.
