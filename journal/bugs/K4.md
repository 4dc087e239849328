# K4: a copy erased seconds that a server had shown

**Found by** earlier fault runs; a model tester then showed it on real processes.

**How it showed.** After a split of 47 s, in which a host stopped for good, its 720 failed requests were gone from every server.

**Cause.** A copy replaced the history if it had more deltas in all, even if it lacked some that no host would resend. The agent's file of
unsent seconds was not synced.

**Fix.** A copy that lacks a counted delta is refused, and resends make one side whole. If neither side gains for ten minutes, or for 15 s
on a server that lacks what hosts have let go of, the two are joined: both sets of deltas, and the fuller of each two cells. The agent's
file is synced, and has a format number of its own, so that a new wire format does not discard it.

**Test.** `splits::no_second_shrinks_when_the_only_host_that_could_resend_it_is_gone`. No test cuts the power.
It was seen to fail on the released code.

**Cost.** When servers each lack something, they catch up by resends and not by a copy, which is slower. Where both sides had lost hosts of
one service, a second holds only the fuller side, and its coverage says so.

**What went wrong on the way.** Waiting 20 s after a refusal, and then a doubling wait, left an emptied server short for too long in the
test of restarts. It now waits three times as long as the copy took.
The first version also took deltas in flight for resends, and so never joined two sides; the script showed that.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
