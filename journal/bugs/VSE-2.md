# VSE-2: a restore under a new authority passed no labels on

See the end of [VSE-1](VSE-1.md).

**Why it stays.** Two clusters can have the same backup, where one later forgot the host and gave its name to a machine that must not get those secrets. Only a signed list tells them apart.
An empty folder has none, and under a new authority no relay can bring one. So the labels are withheld, which is the safe side.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
