# RFG-4: after an agent's restart, a gRPC channel that stays open may not show a breach

The last section has its present state. The scripts and tests that the others name may be gone.

**Found by** a model tester, in the fix of [FIG-5](FIG-5.md).

**How it showed.** With any `spans.exclude`, 300 of 600 calls took 400 ms. All 300 were unknown, so the promise was `unmeasured` and not `broken`, and nothing was throttled. Errors that end a call without a message are unknown with no filter too.

**Cause.** The path and the status refer to headers that the new agent has not seen, so a late call may be an excluded one.

**What was considered.** Counting a kind of call that is often in time would break a service whose excluded long polls are sometimes answered at once, which is FIG-5 again. Handing the tables to the next agent
was at first rejected, as the packets in between may change them.

**Fix.** The tables are handed over, and checked before use. A new entry moves every older one, and gRPC sends one content type, from the table, after the same sorts of header each time. So a block that finds it in its
old place proves that nothing was added. Tables of over 64 entries are not passed on: one that turns over could put the content type back in its place by chance, and shows all its entries again anyway.

**Test.** `http2::the_last_agents_tables_are_used_unless_an_entry_was_added_in_between`, seen to fail without the fix. The tester's script now reads `broken`, and FIG-5's counts 640 of 640 calls.

**Cost.** A new file, `private/learned`, written every 5 s and at a stop. It holds the paths of gRPC methods and clients' addresses.

**Left.** If an entry was added while no agent ran, or the last agent was of an earlier release, those calls are unknown until the client reconnects. The script in `tests/known-bugs` now shows the first.

## Since [one source](../one-source-for-requests.md) counts requests

The rest cannot be fixed. An entry that was added while no agent ran is never sent again, so no later packet says which method an index stands for, and a late call may be an excluded one. Such calls are unknown, and the promise `unmeasured`, until the client reconnects. Test: `http2::the_last_agents_tables_are_used_unless_an_entry_was_added_in_between` in `crates/core/requests/tests/records/`.
