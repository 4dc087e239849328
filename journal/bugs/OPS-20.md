OPS-20 is the same bug as [REC-10](REC-10.md).
