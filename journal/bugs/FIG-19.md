# FIG-19: one job with many ports blinded its host for good

## Found by

A model tester.

## How it showed

After a job with 1,386 ports had run, a neighbour's 400 failed requests went uncounted at a coverage of 1.

## Cause

The filter took three steps for each port, and the kernel allows 4,096. A tap that had been refused was never tried again.

## Fix

The filter holds at most 500 ranges of ports. With more ports than that, the nearest are joined, and the agent drops the packets between them. A refused tap is tried
again every 2 s. [FIG-24](FIG-24.md) has the coverage.

## Test

`watches_any_number_of_ports` in `crates/node/isolation/src/tap/mod.rs`, seen to fail with the limit on ranges taken out. The retry has no test.

## Cost

With over 500 watched ports, some of other programs' packets reach the ring.
