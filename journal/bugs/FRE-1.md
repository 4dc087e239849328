# FRE-1: spans were doubted for up to 5 s longer than the agent was away

**Found by** a model tester.

**How it showed.** An agent was killed for 9 s beside a service that is counted by its spans. Complete seconds up to 13.5 s after its return had a coverage below 1. The checker's `coverage_returns` failed on it with seed 596917.

**Cause.** The next agent takes the absence from the age of `private/learned`, which was written only every 5 s.

**Fix.** Each control tick between saves renews that file's time. Only a living agent does so, and neither while it adopts tasks nor once it is stopping, so the absence is never understated. If the renewal fails, the doubt is longer.

**Test.** `an_agent_notes_its_presence_between_saves_of_what_it_learned` in `hosts/spans.rs`, which fails without the fix.

**Cost.** Ten changes of one file's time a second, off the control thread and with no sync.
