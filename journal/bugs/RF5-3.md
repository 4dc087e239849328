# RF5-3: excluded long polls make a quiet TLS service read `broken`

**Found by** a model tester. It is open.

**How it showed.** A service under TLS, with spans, had 5 s polls in `spans.exclude` and one quick request a second. It read `broken` with every request good. The undone fix of [CL5-7](CL5-7.md) widened this to promises with a loose second target.

**Cause,** by reading. Under TLS the port cannot tell the polls' path. When nothing is answered for longer than the target, they are taken for a stall.

**Fix.** Not tried.

**Test.** `figures/rf5-3-tls-long-polls-at-a-quiet-service.py` in `tests/known-bugs`, expected to fail.
