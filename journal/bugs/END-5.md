# END-5: a server that starts over a slow link dates entries early

## Found by

A model tester.

## How it showed

At 60 or 120 kbit/s to the relay, events were dated up to 2.2 s before their requests, with every clock right. In some such runs a whole second also kept a coverage of 0.5 ([REC5-3](REC5-3.md)).

## Cause

By reading: a server takes its peers' delayed beacons at their word, and they outvote its own clock.

## Fix

Not tried.

## Test

None. A script that delayed the links to the relay by 0.5 s each way did not show it.
