# HIS-7: one fast clock took requests from two right servers

**Found by** a model tester. It came with the fix of [REC-1](REC-1.md), and was never released.

**How it showed.** One server was down, and another ran two days ahead for 30 s. The others then copied it, and lacked up to 260 of 850
requests.

**Cause.** It took the present minute for two days old, and left it to its disk. A copy holds only what is in memory, but names every
delta, so those who took it refused the resends.

**Fix.** While there is room, data ages no further than the hosts' own time, and for 70 s after a leap no further than where that began.

**Test.** `clocks::a_copy_from_a_server_whose_clock_was_fast_holds_all_that_it_names`. Without the fix it failed for a clock that was fast
for 300 s. Its run of 30 s passed either way, so for that the evidence is the tester's script, which now counts 860 of 860 on every server.

**Cost.** A server that hears no host rolls nothing up until its memory is full.
