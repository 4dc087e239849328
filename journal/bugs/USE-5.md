USE-5 has the cause and the fix of [HOST-13](HOST-13.md).
