# MEM-1: a server that was removed as soon as it had joined came back

**Found by** CI, and then in 1 of 300 runs of `a_server_that_is_truly_alone_is_not_unseated_by_one_that_it_removed` on crowded CPUs. The last server waited for a removed one after a restart.

**Cause.** The leader answered "pending" to the request on which it made a joiner a voter. The joiner learned of its seat only from its next request, 50 ms later.
If it was removed in between, that request applied for a new seat, and the leader listed it again.

**A wrong guess** was that the commit index had not reached the disk. The log showed the leader calling the removed server after the removal.

**Fix.** The answer to that same request says that the joiner is seated.

**Left.** A joiner that crashes before it has stored that answer may apply again when it restarts. Removal also revokes its certificate, which keeps it out.

**Later.** [CI-2](CI-2.md) closed what this left.
