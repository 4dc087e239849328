# RRE-1: a new leader gave up a healthy host

## Found by

A model tester, in the fix of [MNT-4](MNT-4.md). It was never released.

## How it showed

For 22 s a follower reached neither its peers' feed ports nor a host's new relay. It was healed and made leader, gave the host up in half a second, and its replica was stopped.

## Cause

The fix took the follower's own verdict for the cluster's. New entries proved only that its consensus port worked.

## Fix

MNT-4's fix was undone.

## Test

The tester's script passes on a build without that fix. `hosts::a_new_leader_does_not_give_up_a_host_for_what_it_alone_missed_as_a_follower` holds the planner to it, and was seen to fail
with the new leader's wait taken out. It does not run a follower's sockets, so another try at MNT-4 needs a test that does.
