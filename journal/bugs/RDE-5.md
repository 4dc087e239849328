See [RDE-1](RDE-1.md).
