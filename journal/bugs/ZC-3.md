# ZC-3: a lone server whose clock had gone back took an expired token

**Found by** `clocks::the_only_server_goes_by_its_relays_clock_when_its_own_has_leapt`. The fix of [UNL-13](UNL-13.md) brought it, and no release has it.

**Cause.** A restarted server used to serve nothing until a relay had come, and the check of its clock relied on that. With its machine's memory as a witness it served at once, by a clock that was an hour behind.

**Fix.** A server whose clock is before its own last record does not use that memory. One whose clock is ahead cannot be told from one that was stopped for long, and goes by it until a relay comes.
