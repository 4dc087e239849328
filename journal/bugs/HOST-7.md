The same bug as [OPS-7](OPS-7.md).
