HOST-2 is the same bug as [OPS-12](OPS-12.md).
