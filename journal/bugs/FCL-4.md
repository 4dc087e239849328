# FCL-4: `apply --wait || rollback` undid a good deploy if the apply was refused

**Found by** a model tester.

**Cause.** The servers never see an invalid file, and store no refused one, so they cannot guard that line. The manual said that they did.

**Open,** with no expected failure. Rewording the manual was undone, since a weaker promise is no fix.
