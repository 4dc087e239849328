HOST-3 is the same bug as [OPS-2](OPS-2.md).
