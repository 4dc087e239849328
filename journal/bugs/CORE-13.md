CORE-13 has the cause and the fix of [CORE-3](CORE-3.md).
