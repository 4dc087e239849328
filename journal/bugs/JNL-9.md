# JNL-9: the promise checker failed on outdated scripts

**Found by** a model tester, at 273a428.

**State.** Partly fixed. The checker is in `tests/checker`, and demands that secrets are delivered, as the forgery `secrets_that_are_never_delivered` shows. The 900 or so violations in that stall were never traced singly, and [most later runs](../promise-checker-runs.md) have failed too.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
