# PUB-7: what ended tasks left in a tmpfs got a guaranteed task killed

**Found by** a model tester, at 273a428.

**How it showed.** Eight batch tasks each left 60 MiB in a tmpfs `/tmp`. A service was then killed within its `memory`.

**Cause.** Only `/dev/shm` was private. Pages of any other tmpfs outlive their writer, and no budget counted them.

**Options.**

| Option | Why not, or what it does |
|---|---|
| Delete jobs' files when room is short | An owner cannot tell an ended task's file from a live sibling's, or from a task of another agent on the machine. It would lose data |
| An overlay on every tmpfs | It hides submounts and sockets, and makes folders private that an operator shares on purpose |
| Count the leftovers, and nothing else | The guarantee holds, but one careless job fills the host for good |
| **A private tmpfs on each one that all may write, and count the rest** | Chosen. The host's entries are bound in. The rest is the shared memory that is charged to the host's cgroups and to no live task |

**Tests.** Both tests of `hosts/memory.rs`.

**Cost.** On a host whose `/tmp` is a tmpfs, tasks no longer see each other's new files at its top. Huge pages, and leftovers from before a host's cgroups were last removed, are not counted.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
