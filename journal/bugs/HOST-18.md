# HOST-18: an agent's restart killed a program that was saving its state

**Found by** a model tester, at c88506b.

**How it showed.** A program under a wrapping shell had 60 s to stop. Its agent was restarted 2 s into that, and it got SIGKILL. A program with no
shell got a second SIGTERM, which many take as an order to quit at once.

**Cause.** The record held the decision to stop, but not that SIGTERM had been sent. The next agent found the main process gone, and killed the rest
as after a crash.

**Fix.** The record holds the latest SIGTERM: when it was sent, and whether to the main process or to those that it left. It is stored after the
signal, so a crash in between repeats the signal and never loses it. The time for SIGKILL is computed from it.

**Tests.** `stalls::a_program_that_is_saving_gets_one_signal_and_its_time_through_a_restart_of_its_agent`, which failed against c88506b, and the
lifecycle's `tests/stopping.rs`. The tester's two cases pass.

**Cost.** The record's format is 3. Processes that the main one leaves behind get a whole `stop_timeout` from their own SIGTERM, so a stop can take
twice that time. With one deadline, a shell that died while its agent was paused would leave the real program no time at all.
