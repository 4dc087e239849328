# YPL-3: an ended batch job's way back loses its secret

**Found by** a model tester. 0.4.0 has it too.

**How it shows.** A good version uses a secret, and the next one fails. The secret can be deleted, and `rollback` is then refused.

**Cause.** `Ledger::check_ways_back` passed over jobs that have ended. It is what [WCO-12](WCO-12.md) left.

**Fix.** The leader also checks the way back of each finished job that was not stopped, in memory or in its record. The rules of the log are unchanged.

**Test.** `rollbacks::a_finished_job_keeps_the_secret_of_its_next_rollback_until_it_is_stopped`, seen to fail without the fix.

**Cost and limits.** Such a job holds the secret for its record's week, or until `stop`. A deletion searches the team's records for the name, and decodes those that have it, while other writes wait.
A new value is not checked against records, so it can take such a job's earlier version past 256 KiB of secrets.
