The same bug as [OPS-1](OPS-1.md).
