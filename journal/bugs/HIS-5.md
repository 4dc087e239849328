# HIS-5: a server that was away missed an ended task for good

## Found by

A model tester.

## How it showed

One server was cut off for 30 s while a host's last service task ended. It said coverage 0.74 for good, and its peers 1.

## Cause

A host stopped closing idle seconds once any server knew that its tasks were gone. The absent one had expected them in each of those seconds, and was never told otherwise.

## Fix

A host closes idle seconds until every server knows.

## Test

`coverage_returns_to_one_although_a_task_ended_while_the_server_was_cut_off` in `crates/core/feed/tests/feed/coverage.rs`, seen to fail with the fix taken out.

## Cost

While a server is away, a host that has started or lost its last service meanwhile sends one empty delta a second.
