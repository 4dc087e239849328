# LIM-11: `report` miscounts batch attempts on lost hosts

**Found by** a model that read the manual of 0.3.0.

**How it showed.** An attempt on a host that reboots or never returns is left out. One that succeeds on a host that had been given up counts beside its rerun.

**State: a stated limit,** judged by reading. [History](../../docs/history.md) says so.
