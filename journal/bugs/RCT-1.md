# RCT-1: good requests counted as errors if a client took the first of two SYN cookies

**Found by** a model tester. The fix of [CI-1](CI-1.md) caused it, and it was never released. It is fixed, and that record has its cause, fix and test.
