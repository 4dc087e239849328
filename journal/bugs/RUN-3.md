RUN-3 has the cause and the fix of [RUN-2](RUN-2.md).
