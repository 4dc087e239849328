# FVE-2: the manual named the wrong command for missing controls

**Found by** a model tester.

It said `hosts`, but `host show` and `doctor` name them. 

**Fix.** `hosts` now gives one line for each control that some host lacks.
