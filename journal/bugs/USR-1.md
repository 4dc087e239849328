# USR-1: a replica started on a stale copy of its volume

[RDE-1](RDE-1.md) has its cause, fix and test.
