# APP-8: a good version that polls was rolled back for attracting no traffic

## Found by

A model tester.

## How it showed

Clients kept their connections to the old replica. The new one used a fifth of a core and got no request, and failed after 60 s.

## Cause

A busy task with no requests and no spans is unmeasured, and an unmeasured replica was never proven while an old one had traffic.

## Fix

If it listens on a port that is being read, its doubt says so, and a deploy treats it like an idle one. One that listens nowhere is still not trusted.

## Test

`a_busy_version_that_listens_is_not_blamed_for_clients_that_keep_to_the_old_one` in `crates/core/planner/tests/decisions/bad_versions.rs`, seen to fail with the fix taken out.

## Cost

A new doubt on the wire.
