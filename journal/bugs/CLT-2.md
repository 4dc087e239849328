# CLT-2: `logs --all` split long lines

## Found by

A model tester.

## How it showed

Three lines of 150 kB were printed as seven, with no warning.

## Cause

The command held at most 64 KiB of an unfinished line.

## Fix

It holds 10 MiB, which is the most that a host keeps of a log, and warns if it must split a line. `--follow` still splits at 64 KiB, with that warning: see [RCL-6](RCL-6.md).

## Test

`logs::all_prints_a_line_whole_that_takes_several_answers`. It was seen to fail without the fix, and the tester's script passes.
