# RVO-2: a silent host hid a newer spare from `volume resume`

**Found by** a model tester, in a review of the fix of [BOP-9](BOP-9.md).

**How it showed.** As BOP-9, with an unrelated host off at the second restore. The refusal named only that host, and the manual's `--force` started the replica on stale data.

**Cause.** The refusal gave its first reason, while `--force` overrides all. And a folder that had given way to a higher number stayed a spare when its host reported a later use.

**Fix.** The refusal gives every reason. An unconfirmed home gives way to a folder that was used in a later epoch, whichever host reports first.
A copy of the home does not count, since it has the home's note, and nor does a note that cannot be read.

**Tests.** `a_silent_host_hides_neither_the_last_used_copy_nor_its_rival` and `a_later_use_counts_unless_it_is_noted_in_a_copy_of_the_home_or_cannot_be_read` in the planner's `volume_orders.rs`.

**Cost.** A longer refusal. It may name a spare while a host with still newer data is missing, so the manual says to deal with hosts first, as the simulated operators do.
