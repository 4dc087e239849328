# RUP-3

See [RUP-1](RUP-1.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
