# RLA-2: an operator's word on one volume started another empty

## Found by

A model tester, in the fix of [RDE-1](RDE-1.md). It was never released.

## How it showed

The data was on a disk of its own that was not mounted yet, and a cache was left out of the move. On the operator's word about the cache, the replica served from the empty mount point.

## Cause

The word skipped every other check.

## Fix

It covers only the volumes that were named as differing.

## Test

`an_operators_word_does_not_cover_a_volume_that_its_source_could_not_count`.

## State

Fixed, judged by reading. [Checksums](../verified-copies.md) replaced that word, and the test above went with it. The nearest is `a_drained_volume_or_its_copy_is_used_and_an_empty_stand_in_is_not`.
