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
