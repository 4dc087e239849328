# A control tells a bad version from bad times

Bugs with this cause: trial-in-an-outage, trial-hanging-dependency, trial-long-cold-start, trial-excused, trial-no-baseline and trial-one-step. It follows [version-trials](version-trials.md).

## The problem

Once the old replicas had gone, a version on trial was compared with the past. Anything else that had changed since then looked like a bad version, so the planner had eight excuses.
Each one that was missing rolled back a good version, and each one that was there kept a bad one. No list could be right, since the counts are the same in both cases.

## The decision

Start one replica of the previous program beside the suspect, and compare the two in the same seconds (`planner/src/reconcile/control.rs`, `trial/control.rs`).
The control is an ordinary grant with another revision. It fills no place, so no other rule of the reconciler sees it. If the version is rolled back, the control is that rollback's first replica.

| Option | Outcome |
|---|---|
| More excuses | Every new one let some bad version stay |
| Roll back, and undo the rollback if it does no better | It makes two versions for each outage, and `wait` exits with 4 for a good one. Not built |
| A canary stage in reverse | A canary holds places, bars `restart`, and compares with the last good version, which after a `scale` is the same program. Not built |
| Keep one old replica for the whole trial | A quiet service would run two programs for weeks |
| **A control only on suspicion** | Chosen. Suspicion can be cheap, so it needs no figures of the old version and takes no excuse |

A control does not share a bad host or an uneven load, so those two excuses stay. The others stay only for jobs that cannot have a control.

## What the reasoning and the tests changed

- A control that left as soon as the suspect mended let a version that fails in short bursts stay for good. It now leaves early only if it shared the trouble.
- A shared outage of ten minutes shielded a bad version for five more. Shared seconds are now halved at 30.
- That halving first applied to mild trouble too, and two versions that both failed 10% could then never reach the requests for a proof.
- A control that did worse than the suspect was stopped, and the old comparison then rolled back to it. Its figures now become the baseline.
- A `scale` at first ended the control, and a model tester's good version was then rolled back in the middle of an outage. A control now lasts as long as the program.
- A fresh control has no backlog and no dead connections. So a conviction takes ten bad seconds in place of five, and a backlog that the control missed does not count.
- An earlier program that cannot run any more would shield the suspect. So the latest is tried first, and an earlier one only if that was never proved.

## Cost

- A version that fails every request is failed some 10 s later than before. On real processes, with two replicas, its last failed request still came after 19 s with and without a control, in one run each,
  since the rollback's first replica was already serving. A 30 s outage rolled back a good version without a control, and not with one. A version that is down waits up to 15 s more.
- An outage during a trial runs one more replica, of the old program, for as long as it lasts. A blip of five seconds does so for five minutes.
- One log entry a second while a control runs.

## What cannot be fixed

- **A job that cannot run two programs at once** gives the same counts for a bad version and for an outage. It is rolled back unless another cause is seen, and one with volumes is only marked.
  Best-effort services have no control either. That could be built, through their queue.
- **A version that gets no requests** (K11) cannot be judged. It stays unproved, and its trial begins with its first request.
- **A successor that failed its only requests** (WOP-4) looks like one that cannot serve. The old replica stays, and one other host is tried.
- **A worker that exits with 0 within 10 s** (APP-1) looks like a program that has gone into the background, or has found nothing to do because of a wrong setting. It is rolled back.

## Two neighbours

- VOU-3: with no `ready` check, one replica that kept dying failed `--wait`, and the version stayed. It now fails the version too, after a try on another host, as it would in the rollout.
- `is_prolonged` stays. It decides what a log entry of cluster version 2 does, so it must outlive the upgrade from 0.5.0.

## An independent trial

A model that did not write it tried the control on real processes, once for each case: a version that fails a tenth of its requests, an outage, and an `apply`, `rollback`, `stop` and `scale` while the control ran.
The `scale` in an outage rolled back the good version, since a new version number dropped the control. That is fixed, and the repeat kept the version.

## What stricter tests found

Three older tests had been made stop-first when the control came, and their start-first twins asserted less. With the old assertions, two twins failed.

| What happened | Fix |
|---|---|
| A control that started as an outage ended was up at once, while the good version's replicas waited out a backoff of up to 30 s. The good version was rolled back | No control convicts a version that is down within a minute of a dependency's return, or within 40 s of the control's own last exit |
| While both programs were down, the wait for a `scale` never ended | It fails as the wait for the deploy does. The version stays |
| A version that a file replaced while it lost to its control counted as good, and a failed successor went back to it | It is dropped, if most of its replicas are down or miss beside a control that does neither |

Dropping every version that has a control was simpler, but a blip of five seconds would then cost a sound version its place for five minutes.
