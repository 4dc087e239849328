# CLI-7: `host drain --wait` said drained while the service had no replica

**Found by** a model tester, at c88506b.

**How it showed.** A repeated drain, or one of a best-effort service, returned 25 s before the replacement was ready.

**Cause.** The client compared ready counts with those at its own start.

**Fix.** The ledger keeps each place that a drain takes, until a proven replica fills it elsewhere. The API says `drained` only then, and the client waits for that.

**Tests.** `turns::a_host_is_drained_only_once_its_replacements_are_ready`, seen to fail without the fix.

**Cost and limits.** A host stays `draining` while a guaranteed or reserved service that it ran has nowhere to go. See DEP-2.
