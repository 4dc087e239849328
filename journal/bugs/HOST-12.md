The same bug as [OPS-8](OPS-8.md).
