See [VOU-1](VOU-1.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
