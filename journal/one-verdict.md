# One function judges a version

Bugs with this cause: XC-11, XC-13, XC-14, XC-16, XR-6 and BCL-3. It follows [a control for trials](a-control-for-trials.md).

## The problem

Five files could fail a version, each with its own change to the log. Crashes had one test that called a control, another by which the control convicted, and a third for jobs with none.
A program that fell between the first two stayed for good. One that fell between the first and the third was rolled back with no control.

## The decision

`planner/src/reconcile/judgement.rs` alone ends a rollout or a trial. The load test, the hearing and the control take their own steps and hand it their evidence. That came first, in a commit that changed no decision.
`crashes.rs` then took every test of crashes after a rollout. The case that would fail a job with no control is now exactly the case that calls one.

### When crashes convict beside a control

| Option | Outcome, by reasoning unless it says otherwise |
|---|---|
| The next crash convicts, if the control is up | A second outage ends the replica's life a moment before the control's |
| Compare rates of crashes, as with the old replicas | At the confidence used there, equal exposure needs 12 crashes against none |
| Two more crashes since the control came | A program that lives for 25 minutes never gets there in its hour |
| **One crash, with the control up for 1.5 lives before it and half a life after** | Chosen. A life counts as 10 to 60 s. The control has then had longer than the replica needed to give up in an outage |

The ledger's `stint` also ends with a failed check, so a blip would have counted as that crash. `Track::last_life` ends only with a restart.
A control that came within the hour keeps the trial open until it can tell.

A wrong guess: the rule for a lone replica with no `ready` check was taken to cover only lives under 10 s. It covered any replica that had crashed twice, and a seeded test then failed a mended version for a blip.

### An inquiry with no verdict

| It ended because | Before | Now |
|---|---|---|
| The trouble has gone | Pass | Pass. Twenty good requests are enough if no more come |
| The old replicas cannot carry the traffic, or fail too | Pass | Pass, as the manual says |
| The pattern was blurred | Pass | Again at once. It passes after five, since a caller's own fitful fault looks like that each time |
| A host was silent, a leader changed, or requests were too few | Pass | Again at once, with longer slices. The rollout fails after five |

Passing after five would be the same bug later, and waiting on would never end. Failing keeps what served.

### The version that is put back

With no control, a second bad version and an outage give the same counts. Release 0.6.0 kept the version, and its manual said the opposite. The manual's rule won: a version that keeps failing is the worse
thing to keep, and a rollback in an outage costs a restart. It stops at the first version whose trial is over.

## Room for the way back

| Option | Outcome |
|---|---|
| Let each replica keep its predecessor's charge for the whole trial | A start-first replica on another host has no predecessor's room to keep, and best-effort work cannot use charged memory |
| Evict the job that took the room | It breaks an accepted promise |
| **Note where the larger program ran, and subtract that in the planner's `fit`** | Chosen (`ledger/src/way_back.rs`). The hold is computed from the trial, so it needs no timer and no entry to end it |

A wrong guess: the hold was to replace the charge that an heir keeps during a rollout, and the 10 s for which a smaller replica must be ready. With both deleted,
`a_bad_version_is_undone_on_a_host_that_came_back_smaller` failed: an overbooked host's budget shrinks with every charge that is released, so there is no free room to hold. Both stay.

## Waits that end

A blocked rollout fails its wait, and not its version, since [a rollback in maintenance](bugs/DEP-10.md) helps nobody. It needs an obstacle with a name, so a slow download fails nothing (`reconcile/stall.rs`).

## What is left, and a plan

- **PRO-17.** A rollback between programs of one size still stops replicas first if the spare quarter has been sold. Holding that quarter would be one more condition in `note_way_back`, but would
  double what a service of one replica holds for an hour after every deploy. Measure the refusals in the simulator before choosing.
- **steady-ci-3.** A launch that a full disk hindered still counts as a restart. The agent knows (`Exit::Hindered`), and the report does not say. Add a count of excused restarts to `TaskStatus`, which would also
  replace the ledger's guess by registrations. A fixed port that is taken is hindered too, so such a replica must then be tried elsewhere, or become an obstacle in `stall.rs`.
- **RDE-4** is unchanged. Its wait already ends with the way out, and only stopping the active replica can tell a standby from a sick one.
- **DEP-11.** An older replica of a job whose rollback lacks room still holds up a drain.
- A restart whose replicas never start is undone, and if that rollback fails too the job stays `failed` on a program that is still on trial.
- A hearing does not come back with a version that is put back.
