# FIN-1: after a restore, `stop --wait` returned while the replica ran, and a move made it run twice

## Found by

A model tester.

## How it showed

A job was restarted after its backup. After the restore, the manual's steps for a move were accepted while its process was still saving its state. Two copies ran, and confirmed rows were lost.

## Cause

A host stops a task that the servers do not know, and told them nothing of it. The backup's task, which waited behind it, was reported as ended as soon as it was told to stop.

## Fix

A host does not report a task's end while such a process has its volumes. It also tells the servers which folders those are, and no order about them is accepted meanwhile,
which covers a job that the backup lacks.

## Test

`after_a_restore_a_job_has_not_stopped_while_a_process_that_the_backup_lacks_lives` in `crates/tailbound/tests/hosts/volume_orders.rs`, and
`no_order_passes_while_a_process_that_a_restore_forgot_has_the_volumes` in `crates/core/planner/tests/decisions/volume_orders.rs`.
With the host silent about such a process, the first failed: `stop --wait` returned. Both were seen to fail without the fix.

## Cost

One more field in a host's notice, and one more notice when that process has ended.
