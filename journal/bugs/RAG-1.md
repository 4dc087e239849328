# RAG-1: a task that ends as its keeper is killed loses its last output

## Found by

A model tester.

## How it showed

20 or more of 150 logs were empty after 53 kills that were aimed at launches, with no note.

## Cause

The reaper opens a task's pipes only once the keeper has gone. If the task has ended by then, the kernel has dropped their contents.

## Fix

Not tried.

## Test

`tests/known-bugs`, expected to fail.
