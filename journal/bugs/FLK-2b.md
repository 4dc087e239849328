# FLK-2b: `agent-teardown` just after an agent's start failed, or left a folder

**Found by** a model, while it traced [tests that failed now and then](FLK-2.md).

**How it showed.** Of 120 teardowns that followed an agent's start within milliseconds, 11 said "Directory not empty" or left a folder.

**Cause.** A helper process that is still starting has no lock or socket by which the teardown could find it. It then makes its files anew.

**Fix.** The teardown holds the keeper's lock, and kills the host's helpers, which it finds by their command lines. The lock alone was tried first, and 14 of 120 still failed: the router was the usual cause, and not the keeper.

**Test.** `a_helper_that_has_no_socket_yet_is_ended_unless_it_is_another_hosts`.

**Left.** A killed agent's child holds the agent's lock until it runs its own program. A teardown in that instant changes nothing, and says that the agent still runs.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
