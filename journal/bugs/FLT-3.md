# FLT-3: a fast clock at a start counted requests twice

**Found by** a model tester.

**How it showed.** After a restart two days ahead, the last five seconds of every host counted twice, on all servers.

**Cause.** The record of counted deltas forgot every host as silent for 26 hours, and hosts resent what they still held.

**Fix.** It ages by settled time less recent leaps, and so do debts and names. Gaps no longer expire by date. The server also waits for its
peers' clocks, as in REC-1.

**Test.** `clocks::a_fast_clock_counts_nothing_twice_and_deletes_no_second`.
It was seen to fail on the released code.

**Cost.** After an outage, old senders are remembered for longer.
