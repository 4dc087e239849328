CLI-17 has the cause and the fix of [CORE-9](CORE-9.md).
