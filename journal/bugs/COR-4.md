# COR-4: shown history was lost while the servers' disks were short

**Found by** a model tester.

**How it showed.** Every server had too little room to write its history. An agent was restarted in order, and later the servers. 600 requests that all had shown read 0.

**Cause.** A host wrote to its own disk only what some server had not counted, so the only copy of the rest was in the servers' memory.

**Fix.** [K3](K3.md)'s fix had settled the orderly restart, and the tester's script passed. An agent's crash still lost those seconds. A running agent now also writes what a server has left unwritten for 15 s, and all that follows it.

**Tests.** `an_agent_that_stops_keeps_what_servers_have_counted_and_not_yet_written`, and `a_running_agent_keeps_what_servers_have_counted_and_cannot_write`, which failed without the fix.

**Cost.** While any server's disk is short, each busy host syncs a small write a second, as it does while a server is away.

**Left.** If an agent crashes in the first 15 s of a shortage on every server, its seconds since then are only in their memory. No server shows those, except as provisional: see [K3](K3.md).
