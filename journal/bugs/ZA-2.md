# ZA-2: an agent without root started a replica beside root's writer

**Found by** a model tester, at 743731aa.

**How it showed.** Redis was run with sudo on a stopped replica's volume. The replica started on the same append-only file. Release 0.6.0 does the same.

**Cause.** `writers::check_none` skips the processes whose descriptors it may not read, and the manual names no such exception.

Open.
