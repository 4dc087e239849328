# LST-17: a task keeps a file that the host has replaced in a tmpfs `/tmp`

**Found by** a model. The record does not say how.

**How it shows.** Since [PUB-7](PUB-7.md), the entries at the top of that folder are bind mounts, which keep the old file or socket.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
