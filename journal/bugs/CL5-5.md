# CL5-5: after an agent's restart, spans that a task's other workers drop are missing at a coverage of 1

The last section has its present state. The scripts and tests that the others name may be gone.

## Found by

A model tester.

## How it showed

A consumer of four Node.js processes exported spans over gRPC, and its agent was away for 6 to 11 s. After each of six restarts, 2 to 6 seconds read 19 to 68 of about 80, and never grew. It did not show over `http/protobuf`. With one process spans are lost too, but coverage says so.

## Cause

By reading: `Arrivals::has_caught_up` trusts a task 1.35 s after its first export. Each process has its own gRPC back-off, and what it exports during that never arrives.

## Fix

Open. None was tried.

## Test

`tests/known-bugs`, expected to fail. CI leaves it out: it takes two minutes and needs OpenTelemetry's Node.js packages.

## Since [one source](../one-source-for-requests.md) counts requests

Fixed. After an absence, spans vouch for nothing until as long again has passed, between 10 and 144 s, whichever exporter has been heard. The absence is the age of the file `learned`. Test: `an_adopted_task_is_not_covered_until_each_of_its_exporters_has_surely_tried_again` in the coverage crate. The script passes.
