# END-4: an outage under one leader went unnoticed by deploys

## Found by

A model tester.

## How it showed

Two of three servers were down for 25 s during a deploy, and the third led on in the same term. The first old replica was stopped as the outage ended, and not 20 s later.

## Cause

An outage was known only by the cluster's clock having stood still, which it does only between terms.

## Fix

A leader with a quorum commits every second, so a gap of over 5 s on the cluster's clock is an outage too. The cost: after such a stall of commits, deploys and drains wait as long again, up to 20 s.

## Test

`turns::nor_after_an_outage_through_which_one_server_stays_the_leader`, seen to fail without the fix. The tester's script passes.
