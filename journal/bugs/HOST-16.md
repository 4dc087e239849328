# HOST-16: all jobs shared the agent's session keyring

**Found by** a model tester, at c88506b.

**How it showed.** A job read a key of root's session, and one that another job had added.

**Cause.** A task changed its user but kept the session keyring, and whoever has a keyring may read it.

**Fix.** A bare task joins a new keyring with no name, just before it stops being root. runc already does that for containers.

**Test.** `confinement::a_job_reads_no_key_of_its_agent_or_of_another_job`. Without the fix the first job found root's key.

**Cost.** One system call at each start. Tasks that an earlier release started keep the old keyring until they restart.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
