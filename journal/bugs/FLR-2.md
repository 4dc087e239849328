# FLR-2: a new agent counted windows that it could not see as good

It is fixed. [FLR-1](FLR-1.md) has its cause, fix and test.
