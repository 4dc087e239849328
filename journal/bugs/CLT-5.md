# CLT-5: `https://` at a plain port fails the service

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

5% of connections sent a TLS hello and got a 400. The promise was `broken`.

## Cause

A plain reply ends no step of the handshake, so the close fails it.

## Fix

None. Excusing the hello once the task had served any other request was tried, and undone: a version that had lost its certificate was `kept` ([RCL-1](RCL-1.md)). The port cannot tell which side is wrong.

## Test

`tests/known-bugs`, expected to fail.

## Since [one source](../one-source-for-requests.md) counts requests

The packets are the same whichever side is wrong, so such a hello is unknown: the service is not `broken`, and one that has lost its certificate is not `kept`. Test: `tls::a_hello_that_is_answered_in_plain_text_is_neither_good_nor_the_services_failure` in `crates/core/requests/tests/records/`.
