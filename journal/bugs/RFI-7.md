# RFI-7: two restarts of an agent with no call between them lost a gRPC channel's tables

**Found by** a model that retested the fix of [RFG-4](RFG-4.md).

**How it showed.** After the second restart, 120 of 120 errors were unknown.

**Cause.** A ping moved the inherited tables to their connection, which passed on only those that it had used.

**Fix.** It passes on the unused ones too.

**Test.** The last step of `http2::the_last_agents_tables_are_used_unless_an_entry_was_added_in_between`, seen to fail without the fix.
