OPS-5 has the cause and the fix of [ADM-3](ADM-3.md).
