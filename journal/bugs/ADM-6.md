See [SPEC-9](SPEC-9.md).
