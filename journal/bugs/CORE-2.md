See [CORE-1](CORE-1.md).
