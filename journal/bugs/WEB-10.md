# WEB-10: of two services in breach, only one was told of the throttle

## Found by

A model tester, in Chromium, at c88506b.

## How it showed

Only one had a `protected` event and a mark in its chart.

## Cause

A host announced its floor once, for the last service that it had judged.

## Fix

It announces it for each service in breach. So the host has a `throttled` event for each, with that service's evidence.

## Test

`each_service_in_breach_is_said_to_be_protected_and_each_lift_is_told`.
