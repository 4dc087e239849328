# FVE-2: the manual named the wrong command for missing controls

**Found by** a model tester.

It said `hosts`, but `host show` and `doctor` name them. 

**Open,** with no expected failure. Rewording the manual was undone, since a weaker promise is no fix.
