# WEB-12: a promise whose only host was silent read `unmeasured`

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

The manual says `at_risk`. The heat map also showed a silent host as throttling.

## Cause

The share of measured replicas was judged before silence. A host's `throttled` came from its last digest, however old.

## Fix

Silence is judged first, for a host that this server has heard. `throttled` needs a fresh digest.

## Test

The last step of the test of states in `decisions/admission.rs` expected `unmeasured`, against the manual. It now expects `at_risk`.
