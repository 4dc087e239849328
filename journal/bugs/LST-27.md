# LST-27: a fault run failed twice in CI, on seed 4

**Found by** CI, before 0.4.0.

**How it shows.** The test was `the_promises_hold_through_the_third_quarter_of_the_faults`, and the failing check was cut from the output. [CK-10](CK-10.md) and [CI-15](CI-15.md) are fixed, and either may have been the cause.

**State.** Open, and not traced. No fix was tried, and it has no expected failure. It was not run again for this entry.
