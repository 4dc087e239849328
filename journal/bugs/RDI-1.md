# RDI-1: a follower that lost its relay listed long-dead hosts again

## Found by

A model tester, in the fix of [REJ-2](REJ-2.md). It was never released.

## How it showed

Two of four hosts were lost and withdrawn. A follower that was then cut off from the relay listed all four.

## Cause

It heard the others only through its peers, which is not steady, and so withdrew nothing.

## Fix

That caution now keeps only hosts that are not marked lost. Lost ones go by the earlier rule.

## Test

`a_lost_host_is_not_listed_again_when_the_others_are_heard_only_through_peers`, seen to fail without the fix.
