# RAG-3: files that are put back into an existing volume are not synced

## Found by

A model tester.

## How it showed

A replica served 50 restored keys, and none after a power cut. The backup was untouched.

## Cause

[OPT-1](OPT-1.md)'s sync covers only a folder that is not the noted one.

## Fix

As a replica's last process ends, the agent notes the sum of the change times in each volume. If that differs at the next start, or there are too many files to look at, it syncs as for a copy.
A first try compared those times with the note's own. It passed its test and failed the tester's script, which puts the note back too.
Comparing the noted count would not do: a file that is put back leaves it as it was.

## Test

`power_cut::a_file_that_was_put_back_into_a_volume_outlasts_a_power_cut`. Without the fix the file was empty.

## Cost

Such a start waits for all that is unwritten on the volume's disk. With 5,000 files or more, every start does.

## Replaced

Files that were put in while the agent was down passed for the process's own. The change times are gone, and [every launch syncs](../verified-copies.md).
The test is `power_cut::a_file_that_was_put_into_a_volume_while_its_agent_was_down_outlasts_a_power_cut`.
