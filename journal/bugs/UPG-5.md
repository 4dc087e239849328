# UPG-5: an agent killed every task whose record it could not read

**Found by** a model tester, at c88506b.

**How it showed.** Going back to 0.1.0 killed all tasks with SIGKILL and no line in the log. The agent of c88506b would do the same with any later
format.

**Cause.** A record that did not decode was discarded, and its process then counted as a stray.

**Fix.** An agent refuses to start if a record has a later format or the disk gives an error for it. A record that is missing or damaged, as after a
power cut, is still discarded. Released agents cannot be changed, so the changelog says what going back does.

**Tests.** `volume_safety::an_agent_refuses_a_record_of_a_later_format_and_kills_nothing`, which failed against c88506b. The tests in `record/mod.rs`
read records that both releases wrote.

**Cost.** The record's format is 3.
