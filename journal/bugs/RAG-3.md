# RAG-3: files that are put back into an existing volume are not synced

## Found by

A model tester.

## How it showed

A replica served 50 restored keys, and none after a power cut. The backup was untouched.

## Cause

[OPT-1](OPT-1.md)'s sync covers only a folder that is not the noted one.

## Fix

Not tried.

## Test

None.
