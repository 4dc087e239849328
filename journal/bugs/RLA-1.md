# RLA-1: an operator's word on one volume passed a broken copy of another

## Found by

A model tester, in the fix of [RDE-1](RDE-1.md). It was never released.

## How it showed

A cache was left out of a move on purpose, and the copy of the data broke off. `status` named only the cache. On the operator's word the replica started on half of its data.

## Cause

The message told of the first difference, and the word waives all.

## Fix

It tells of every one.

## Test

`every_volume_that_differs_is_named`.
