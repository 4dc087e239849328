# TSK-5: checks never failed on a host whose name has an unusable IPv6 address

**Found by** a model tester, on the fixes that followed c88506b. The fix for [REC-9](REC-9.md) caused it.

**How it showed.** A replica that had closed its port was still `ready` 30 s later.

**Cause.** A check gave the last address's error. That was the host's own trouble, which counts neither way, and it hid the first address's refusal.

**Fix.** The most telling error of all addresses is the answer.

**Test.** `probe::tests::a_refusal_is_not_hidden_by_an_address_that_cannot_be_used`, which failed without the fix.

**Cost.** None.
