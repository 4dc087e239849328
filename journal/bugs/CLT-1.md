# CLT-1: an image with `WORKDIR /` starts in `/task`

## Found by

A model tester.

## How it showed

A relative `CMD` was not found.

## Cause

`/` is taken for no setting, since some builders write it by default.

## Fix

None; the manual now says so. Reading the image's history for a `WORKDIR` step worked for images built from a Dockerfile, but was left out, as it changes where such images start and had no second test.

## Test

None.
