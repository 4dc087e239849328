# FIG-22: an address that got a packet before it was configured was never timed

## Found by

A model tester.

## How it showed

Half of 500 requests went to a floating address and failed. Tailbound had 250, all good.

## Cause

The answer "not this machine's" was remembered until 1,024 addresses had been seen.

## Fix

That answer holds only for packets from before it was given. The check also comes after the port's, so it is made for fewer packets.

## Test

`an_address_that_was_another_machines_is_checked_again_for_a_later_packet` in `crates/node/guard/src/addresses.rs`, seen to fail with the fix taken out.

## Cost

A host that forwards packets for other machines' watched ports checks each such address at most once for each reading of the ring.
