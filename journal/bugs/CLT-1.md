# CLT-1: an image with `WORKDIR /` starts in `/task`

## Found by

A model tester.

## How it showed

A relative `CMD` was not found.

## Cause

`/` is taken for no setting, since some builders write it by default.

## Fix

`/` counts if the image's history has a `WORKDIR` step.

## Test

`containers::a_container_starts_at_the_root_only_if_its_dockerfile_said_so`, seen to fail without the fix. It builds with podman; BuildKit's form of the step was not tried.

## Cost

Such an image now starts in `/`, where the job's user usually cannot write.

## Left

An image with no such step, as from `podman import --change`, still starts in `/task`. A script in `tests/known-bugs` shows that, and is expected to fail.
No rule can mend it without moving others: that image has the same configuration as one whose builder wrote `/` unasked, and neither has a step. The test above makes its `unasked` image with that very command, and requires `/task`.
