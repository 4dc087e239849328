# GFI-7: a host's old address belongs to another host

**Found by** a model tester.

**How it showed.** Calls fail if a host's name keeps an old address that another host now has.

**Cause.** In `locate`, one host's denial ends the search.

**Open,** with no expected failure. There was no time to try a fix.
