See [OPS-10](OPS-10.md).
