ADM-8 has the cause and the fix of [OPS-14](OPS-14.md).
