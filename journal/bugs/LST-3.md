# LST-3: a slow host is not found if all its services have one replica

**Found by** a model. The record does not say how.

**How it shows.** Nothing tells it from a slow dependency, so no replica moves. [Hosts](../../docs/hosts.md) says so. See also [STR-8](STR-8.md).

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
