# FLT-6: a report forgot running services

**Found by** a model tester.

**How it showed.** After 21,000 services, a running one with an incident "had no promise".

**Cause.** 20,000 names were kept, and among those of one hour the oldest jobs went first.

**Fix.** Beyond 20,000, only names older than the oldest windows go. Beyond 200,000, those that stopped first go. A running one never does.

**Test.** `names_last_as_long_as_their_windows_however_many_there_are`.
It was seen to fail on the released code. The tester's case passes with the fix.

**Cost.** Every checkpoint writes all names, so it grows with them.
