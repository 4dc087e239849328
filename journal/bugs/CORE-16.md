See [OPS-9](OPS-9.md).
