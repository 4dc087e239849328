# RCT-5: a briefly late tap reads as lost packets for seconds

**Found by** a model tester.

**How it showed.** A restarted agent's tap was made to open 0.4 s late. The job's status then spoke of lost packets for 4 to 5 s.

**Cause.** The fix of [CI-9](CI-9.md) caused it. That marks the time before the tap opens as unseen, which raises the `LostPackets` doubt.

**Open.** No fix has been tried yet.

**Test.** There is none.
