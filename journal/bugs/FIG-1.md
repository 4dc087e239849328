# FIG-1: a chunked HTTP reply that paused or broke off counted as good

**Found by** a model tester, at c88506b.

**How it showed.** The client had 900 of 900 requests late or failed. Tailbound had none, and the report said `kept`.

**Cause.** Only the first 2 kB of a packet were copied. When a chunk's size lay beyond them, the parser guessed that the reply ended at a silence or a close.

**Fix.** The guess is gone. A parser that needs uncopied bytes gives its requests up as unknown, and the task's packets are copied whole from then on. A new task starts with whole packets, so most never lose one. A task whose whole packets overflow the shared ring goes without them for a time that doubles.

**Tests.** In the requests crate: `unknown::a_chunked_reply_is_followed_to_its_end_or_is_unknown`, `unknown::whole_packets_lapse_for_longer_each_time_that_they_overflow_the_ring`, and `cuts::`, which cuts six protocols at seeded places. Seen to fail without the fix. The tester's case now gives: 900 of 900 in all three modes.

**Cost and limits.** Whole packets cost CPU and ring memory. With nginx on loopback and development builds on a busy machine, one run each, the agent went from 0.016 to 0.034 cores for 3,000 chunked replies of 20 kB a second, and from 0.014 to 0.064 cores and 58 to 121 MiB for 200 of 1 MB. For 8,000 small replies a second it went from 0.019 to 0.030 cores, which includes other changes. No neighbour lost coverage. When a task first needs whole packets after its trial, some requests are unknown: 29 of 24,001 there, and 774 of 4,802 in a short Redis burst.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
