# OPR-7: after going back, a moved replica starts on its old folder

**Found by** a model tester, with [OPR-1](OPR-1.md).

**State.** Open, and not attempted. Release 0.3 and earlier start on that folder with no check. [The steps for going back](../../docs/install.md#back-to-release-03-or-earlier) have the operator copy the data first. It has no test.
