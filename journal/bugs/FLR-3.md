# FLR-3: catching up raised a job's baseline

It is fixed. [FLR-1](FLR-1.md) has its cause, fix and test.
