ADM-7 has the cause and the fix of [RUN-7](RUN-7.md).
