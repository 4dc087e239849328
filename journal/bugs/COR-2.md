# COR-2: a server never caught up over a slow link

## Found by

A model tester, at ff3e894.

## How it showed

A follower behind 2 Mbit/s missed 1.5 MB. In a minute it was sent 15 MB and gained no entry. With one more server down, writes stopped.

## Cause

Each batch of the log and each piece of a snapshot had up to 1 MiB and a fixed 3 s. Each retry began anew.

## Fix

A batch may take twice as long as the last one was waited for. A snapshot goes in pieces of 32 KiB that do not wait for each other, and fails only if none arrives for 3 s, which takes under 90 kbit/s.

See also [RHI-3](RHI-3.md). Heartbeats keep their limit.

## Test

`cluster/slow_links.rs`, for the log and for a snapshot.
