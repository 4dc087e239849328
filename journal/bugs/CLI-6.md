CLI-6 has the cause and the fix of [CORE-8](CORE-8.md).
