See [OPS-3](OPS-3.md).
