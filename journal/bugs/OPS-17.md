OPS-17 has the cause and the fix of [CLI-7](CLI-7.md).
