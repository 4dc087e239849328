# `rollback` was refused after runs that overlapped

A tester, which is a model, listed it as a lead in release 0.4.0.

**Cause.** A version that joined unfinished runs did not keep the one before it as a good version.

**Fix.** From cluster version 2 it does. `rollback` passes over a version whose listed runs failed.

**Test.** `a_rollback_returns_to_the_last_sound_version_among_runs_that_overlapped` in `decisions/pipelines.rs`.

**Cost.** Such a job keeps up to ten earlier files, as any other does. No verdict is logged for these versions, so a failure is forgotten once its run has left the list of 116.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
