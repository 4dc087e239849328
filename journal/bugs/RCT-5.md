# RCT-5: a briefly late tap reads as lost packets for seconds

**Found by** a model tester.

**How it showed.** A restarted agent's tap was made to open 0.4 s late. The job's status then spoke of lost packets for 4 to 5 s.

**Cause.** The fix of [CI-9](CI-9.md) caused it. That marks the time before the tap opens as unseen, which raises the `LostPackets` doubt.

**Fix.** `Gaps`, in `requests/src/gaps.rs`, tells the wait for a tap from a loss. The doubt lasts while there is no tap, and ends when it opens. The seconds before that still have no coverage.
Raising no doubt at all was rejected: a task would look idle for as long as the tap stayed shut.

**Test.** `a_late_tap_is_doubted_until_it_opens_and_a_loss_for_longer`, seen to fail without the fix. The tester's delayed tap was not run again.

**Cost.** None.
