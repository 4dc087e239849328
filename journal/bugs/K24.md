K24 is told under [PRO-14](PRO-14.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
