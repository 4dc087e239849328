# FCL-1: a second deploy ends the first one's watch

**Found by** a model tester.

**How it showed.** A version that begins to crash in the minute after its rollout stays for good, if another deploy fails in that minute.

**Cause.** The ledger's `supersede` keeps the watched version as a good one, and `prolong_watch` holds only for the same template.

**Open.** Its script is in `tests/known-bugs/moves`. A fix needs a new cluster version.
