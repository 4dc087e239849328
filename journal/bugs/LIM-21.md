LIM-21 is told under [BCO-8](BCO-8.md).

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
