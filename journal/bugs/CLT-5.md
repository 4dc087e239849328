# CLT-5: `https://` at a plain port fails the service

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
