//! Judges a version's canaries against the old replicas, and promotes them.
//!
//! Only seconds in which both versions served requests are evidence, so silence promotes nothing.

mod places;

use std::{collections::BTreeSet, time::Duration};

pub(crate) use places::places_kept;
use tailbound_ledger::{
    CanaryEvidence, Cause, Change, Comparison, Intent, Job, JobChange, Refusal, Release, Rollout,
    Served, Task, Transaction,
};
use tailbound_model::{JobSpec, Quantile, counted, grouped};
use tailbound_wire::{Doubt, Totals};

use crate::{
    Planner, Survey,
    measured::Replica,
    placement::{Urgency, staff_version},
    trial::{
        HEDGED_TAIL, MORE_BATCH_CORES,
        compare::{Case, judge, requests_needed},
        quantile_of,
    },
};

/// The recent comparison begins again after this many seconds.
const RECENT_SECONDS: u32 = 60;
/// With no second to compare for this long, a canary is said to lack traffic.
const QUIET: Duration = Duration::from_secs(10);
/// A tail is far longer at this multiple of the other, if the gap is also this share of the target.
const FAR_LONGER: (f64, f64) = (2.0, 0.25);
/// A host pools the tail over several seconds, so one stall can lengthen it for up to half of these.
const SLOWER_SECONDS: u32 = 20;

/// How a version's canaries stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CanaryState {
    /// They are starting, or evidence is being gathered.
    Measuring,
    /// No evidence is coming.
    Unjudged,
    /// They have done as well as the old replicas, for their `hold` if they have one.
    Good,
    /// They have done worse.
    Worse,
}

/// That, and why.
#[derive(Clone, Debug, PartialEq)]
pub struct CanaryVerdict {
    /// How they stand.
    pub state: CanaryState,
    /// The evidence, or what is lacking, as a clause.
    pub reason: String,
}

/// The replicas of a job in its canary stage.
struct Sides<'a> {
    evidence: &'a CanaryEvidence,
    wanted: usize,
    new: Vec<Replica<'a>>,
    old: Vec<Replica<'a>>,
}

fn is_far_slower(new: &Served, old: &Served) -> bool {
    let tails = new.tail().zip(old.tail());
    tails.is_some_and(|(new, old)| new > old * FAR_LONGER.0 && new > old + FAR_LONGER.1)
}

/// The case of any new replicas. A hold is long enough to show a longer tail too.
fn case(seen: &Comparison, quantile: Quantile) -> Case {
    let [new, old] = [seen.new, seen.old].map(|Served { requests, failed, missed, .. }| Totals {
        requests,
        failed,
        missed,
        bad_seconds: seen.worse_seconds,
        ..Totals::default()
    });
    let by_tails = match seen.slower_seconds {
        slower @ SLOWER_SECONDS.. if 5 * slower > 4 * seen.seconds => Case::Worse,
        slower if 2 * slower > seen.seconds => Case::Suspected,
        _ => Case::Open,
    };
    judge(&new, &old, quantile).max(by_tails)
}

/// The figures of both versions, as a clause.
fn describe(seen: &Comparison, old_version: u32) -> String {
    let [new, old] = [seen.new, seen.old].map(|it| {
        let percent = |count: u64| 100.0 * count as f64 / it.requests.max(1) as f64;
        format!(
            "{:.2}% of {} requests failed, {:.2}% were late and the tail was at {:.0}% of its target",
            percent(it.failed),
            grouped(it.requests),
            percent(it.missed - it.failed),
            100.0 * it.tail().unwrap_or(0.0)
        )
    });
    format!("in {} s, {new}; in version {old_version}, {old}", grouped(seen.seconds.into()))
}

/// How many times tighter the canaries' targets are than the old replicas', at least 1. Each tail is a
/// share of its own target, and those of different quantiles cannot be compared.
fn tightening(job: &Job) -> Option<f64> {
    let old = &job.baseline()?.spec.template.promise.as_ref()?.targets;
    job.spec().template.promise.as_ref()?.targets.iter().try_fold(1.0, |most, new| {
        let old = old.iter().find(|it| it.quantile == new.quantile)?;
        Some(old.latency.div_duration_f64(new.latency).max(most))
    })
}

/// The latest window of each of `replicas` that is warm and heard.
fn served(replicas: &[Replica]) -> Served {
    let mut all = Served::default();
    for (work, tail) in replicas.iter().filter_map(|it| it.measured?.0.work.zip(it.tail())) {
        let (requests, failed) = (work.requests.into(), work.failed.into());
        let (missed, tails) =
            (work.missed.max(work.failed).into(), f64::from(tail) * requests as f64);
        all += Served { requests, failed, missed, tails };
    }
    all
}

impl<'a> Survey<'a> {
    fn sides(&self, job: &'a Job) -> Option<Sides<'a>> {
        let stage = job.canary.as_deref().filter(|_| job.rollout == Rollout::Rolling)?;
        let ready = self.replicas(job).into_iter().filter(Replica::is_ready);
        let (new, mut old): (Vec<_>, Vec<_>) =
            ready.partition(|it| it.task.revision == job.current.revision);
        old.retain(|it| job.baseline().is_some_and(|old| old.revision == it.task.revision));
        Some(Sides { evidence: &stage.evidence, wanted: stage.replicas as usize, new, old })
    }

    /// Why the figures of one of the canaries may be better than the truth.
    fn blind_spot(&self, job: &Job, sides: &Sides) -> Option<String> {
        sides.new.iter().find_map(|replica @ Replica { task, host, .. }| {
            let is_excused = |it: &Doubt| {
                *it == Doubt::HandlerOnly || it.is_unexplained() && job.spec().allow_unverified
            };
            let doubt = replica.doubt().filter(|it| !is_excused(it));
            let doubt = doubt.map(|doubt| format!("is in doubt, since {}", doubt.cause()));
            let silence = self.silence(host).map(|it| format!("is on {}, which {it}", host.name()));
            let crashes =
                |it: &Replica| it.task.restarts.saturating_sub(self.ledger.track(it.task).excused);
            let exits = (crashes(replica) > 0
                && sides.old.iter().all(|it| crashes(it) < crashes(replica)))
            .then(|| {
                format!(
                    "has had {}, more than any old replica",
                    counted(crashes(replica), "restart")
                )
            });
            Some(format!("task {} {}", task.id, silence.or(doubt).or(exits)?))
        })
    }

    /// Adds the attempts that lost to hedges, as misses. No host counts them, though they may never have been answered.
    fn with_overtaken(&self, mut served: Served, replicas: &[Replica]) -> Served {
        let warm = replicas.iter().filter(|it| it.tail().is_some());
        let missed = warm.map(|it| self.overtaken(it.task)).sum();
        let tails = served.tail().unwrap_or(0.0) * missed as f64;
        served += Served { requests: missed, failed: 0, missed, tails };
        served
    }

    /// The canaries' evidence with the latest second added, if that is new and both versions served in it.
    pub(crate) fn more_canary_evidence(&self, job: &'a Job) -> Option<CanaryEvidence> {
        let (sides, quantile) = (self.sides(job)?, quantile_of(job)?);
        let first = sides.new.iter().find(|it| it.measured.is_some())?;
        let view = self.view(first.host)?;
        // A digest's number is the same for the next leader, unlike its date. Hollow hosts give none.
        let last = match view.digest.number {
            0 => view.not_before.0,
            number => number.into(),
        };
        let (new, old, mut evidence) = (served(&sides.new), served(&sides.old), *sides.evidence);
        if last == evidence.last || new.requests == 0 || old.requests == 0 {
            return None;
        }
        let batch = |replicas: &[Replica]| {
            let each = replicas.iter().filter_map(|it| self.digest(it.host));
            each.map(|it| it.best_effort_cpu.cores()).sum::<f64>() / replicas.len() as f64
        };
        let old_tails = tightening(job).map(|it| Served { tails: old.tails * it, ..old });
        let is_fair = batch(&sides.new) < batch(&sides.old) + MORE_BATCH_CORES;
        let is_slower = is_fair && old_tails.is_some_and(|old| is_far_slower(&new, &old));
        // To do as badly as replicas whose dependency is down shows nothing.
        let is_good = sides.new.len() >= sides.wanted
            && new.missed < quantile.convincing(new.requests).min(new.requests)
            && self.blind_spot(job, &sides).is_none();
        let (new, old) = match is_fair || new.tail() < Some(HEDGED_TAIL) {
            true => (self.with_overtaken(new, &sides.new), self.with_overtaken(old, &sides.old)),
            false => (new, old),
        };
        let share = |it: &Served| it.missed as f64 / it.requests as f64;
        let worse_seconds = (share(&new) > share(&old)).into();
        let second =
            Comparison { seconds: 1, worse_seconds, slower_seconds: is_slower.into(), new, old };
        if evidence.recent.seconds >= RECENT_SECONDS {
            evidence.recent = Comparison::default();
        }
        evidence.total += second;
        evidence.recent += second;
        evidence.held_seconds += u32::from(is_good);
        Some(CanaryEvidence { last, at: self.ledger.stamp().steady, ..evidence })
    }

    /// How the job's canaries stand, if it is in its canary stage.
    pub fn canary_verdict(&self, job: &'a Job) -> Option<CanaryVerdict> {
        let (state, reason) = self.judge_canaries(job, &self.sides(job)?);
        Some(CanaryVerdict { state, reason })
    }

    fn judge_canaries(&self, job: &Job, sides: &Sides) -> (CanaryState, String) {
        let unjudged =
            |cause: &str| (CanaryState::Unjudged, format!("the canary cannot be judged: {cause}"));
        let measuring =
            |progress: String| (CanaryState::Measuring, format!("the canary {progress}"));
        let CanaryEvidence { total, recent, held_seconds, at, .. } = sides.evidence;
        let old_version = job.baseline().map_or(0, |it| it.version);
        let Some(quantile) = quantile_of(job) else {
            return unjudged("the job has no promise, so its requests are not measured");
        };
        let (case, seen) = std::cmp::max_by_key(
            (case(recent, quantile), recent),
            (case(total, quantile), total),
            |it| it.0,
        );
        if case == Case::Worse {
            return (
                CanaryState::Worse,
                format!("the canary did worse: {}", describe(seen, old_version)),
            );
        }
        if sides.new.len() < sides.wanted {
            return measuring(format!(
                "has {} of {} ready",
                sides.new.len(),
                counted(sides.wanted, "replica")
            ));
        }
        if let Some(cause) = self.blind_spot(job, sides) {
            return unjudged(&cause);
        }
        if sides.old.is_empty() {
            return unjudged("no old replica is ready, so there is nothing to compare it with");
        }
        let is_warm = |it: &Replica| self.since(it.task.since) > job.spec().template.warmup + QUIET;
        if self.since(*at) > QUIET && sides.new.iter().all(is_warm) {
            return unjudged(match served(&sides.new).requests {
                0 => "it gets no requests",
                _ => "no requests to the old replicas are measured",
            });
        }
        let hold = job.spec().canary.and_then(|it| it.hold).map_or(1, |hold| hold.as_secs());
        let needed = requests_needed(quantile);
        if case >= Case::Suspected {
            measuring(
                "is behind so far, which may be chance or warm-up; more requests will tell".into(),
            )
        } else if sides.new.iter().any(Replica::is_breaching) {
            unjudged("both versions break the promise")
        } else if total.new.requests.min(total.old.requests) < needed {
            measuring(format!(
                "and the old replicas have yet to serve {} requests each",
                grouped(needed)
            ))
        } else if u64::from(*held_seconds) < hold {
            measuring(format!(
                "does as well as version {old_version} so far, and is held for {} s",
                grouped(hold)
            ))
        } else {
            (CanaryState::Good, format!("the canary did well: {}", describe(total, old_version)))
        }
    }
}

/// Refuses a canary that would be placed by other rules than the replicas beside it.
pub(crate) fn check_possible(job: &Job, spec: &JobSpec) -> Result<(), Refusal> {
    let stable = job.stable().filter(|_| job.rollout != Rollout::Complete);
    let change = stable.into_iter().chain([&job.current]).find_map(|it| it.bars_canary_of(spec));
    match change.filter(|_| spec.canary.is_some() && !job.spec().shape.is_batch()) {
        Some(change) => Err(Refusal::Invalid(format!(
            "canary: a change {change} cannot be tried on a canary; remove `canary` for this deploy"
        ))),
        None => Ok(()),
    }
}

/// Refuses a canary whose other places no version could keep, so that it would replace all that serve.
pub(crate) fn check_baseline(survey: &Survey, job: &Job, declare: &Change) -> Result<(), Refusal> {
    let Change::Job(JobChange::Declare(declaration)) = declare else { return Ok(()) };
    if survey.ledger.serving_without_baseline(job, &declaration.spec).is_empty() {
        return Ok(());
    }
    let mut trial = Transaction::new(survey.ledger);
    let next = trial.push(declare.clone()).ok().and(trial.ledger().job(job.id));
    match next.is_some_and(|it| it.canary.is_none()) {
        true => Err(Refusal::Invalid(format!(
            "canary: no version of {} has rolled out, so a canary has none to be compared with; \
             remove `canary` for this deploy",
            job.name()
        ))),
        false => Ok(()),
    }
}

/// Refuses a canary that would undo part of a rollout. Its other places go to the last good version,
/// which is still the one before the version that has begun to take them over.
pub(crate) fn check_no_downgrade(
    survey: &Survey,
    job: &Job,
    declare: &Change,
) -> Result<(), Refusal> {
    let is_stuck = job.rollout == Rollout::Failed && job.cause() == Some(Cause::Rollback);
    if job.stopped || job.canary.is_some() || job.rollout != Rollout::Rolling && !is_stuck {
        return Ok(());
    }
    let mut trial = Transaction::new(survey.ledger);
    let next = trial.push(declare.clone()).ok().and(trial.ledger().job(job.id));
    let Some((next, old)) = next.and_then(|it| Some((it, it.baseline()?))) else { return Ok(()) };
    let started = survey.ledger.tasks_of(job).map(|(task, _)| task);
    let started = started.filter(|it| it.intent == Intent::Run && (!is_stuck || it.was_ready()));
    let (kept, newer): (Vec<_>, Vec<_>) = started.partition(|it| next.is_stable(it));
    let kept = BTreeSet::from_iter(kept.iter().map(|it| it.index));
    if is_stuck && newer.iter().any(|it| !kept.contains(&it.index)) {
        return Err(Refusal::Invalid(format!(
            "canary: the rollback of {} has failed, so a canary would replace the replicas that still \
             serve; first return to their version, or remove `canary` for this deploy",
            job.name()
        )));
    }
    let would_go_back =
        |it: &&Task| next.is_held(it.index) && !kept.contains(&it.index) && !job.has_given_up(it);
    match newer.iter().any(would_go_back) {
        true => Err(Refusal::Invalid(format!(
            "canary: version {} is still rolling out, and a canary now would put its replicas back \
             on version {}; apply again when that rollout has ended, or remove `canary` for this deploy",
            job.current.version, old.version
        ))),
        false => Ok(()),
    }
}

impl Planner {
    /// A repeat changes nothing, and a canary that was rolled back is never taken for promoted.
    pub(crate) fn promote_on_request(
        &mut self,
        survey: &Survey,
        job: &Job,
    ) -> Result<Vec<Change>, Refusal> {
        if let Some(CanaryVerdict { reason, .. }) = survey.canary_verdict(job) {
            return self.promote(survey, job, format!("on request; {reason}"));
        }
        let failed = job.failed_version.as_deref().filter(|_| job.rollout == Rollout::Failed);
        let failed = failed.or(job.undone_failure());
        if failed.is_none() && job.notes.last().is_some_and(|note| note.promoted) {
            return Ok(vec![Change::Job(JobChange::Confirm(job.id))]);
        }
        let cause = failed
            .map_or("a deploy has one if its file has `canary` and a new program".into(), |it| {
                format!("version {} failed: {}", it.version, it.reason)
            });
        Err(Refusal::Invalid(format!("{} has no canary to promote; {cause}", job.name())))
    }

    /// Ends the canary stage, and reserves the rest of the rollout.
    pub(crate) fn promote(
        &mut self,
        survey: &Survey,
        job: &Job,
        reason: String,
    ) -> Result<Vec<Change>, Refusal> {
        let promote =
            Change::Job(JobChange::Promote { job: job.id, version: job.current.version, reason });
        let mut transaction = Transaction::new(survey.ledger);
        let pushed = transaction.push(promote.clone()).ok();
        if let Some(Release { cpu, replicas, .. }) =
            survey.without_kept_places(job).map(|it| it.current)
        {
            let reason =
                format!("its canary was promoted, so it has {}", counted(replicas, "replica"));
            let _ = transaction.push(Change::Job(JobChange::Size {
                job: job.id,
                cpu,
                replicas,
                reason,
            }));
        }
        let promoted = pushed.and(transaction.ledger().job(job.id));
        let Some(job) = promoted.filter(|job| job.class().is_committed()).cloned() else {
            return Ok(vec![promote]);
        };
        staff_version(survey, &mut self.rng, &mut transaction, &job, Urgency::Owed)
            .map_err(|no_room| Refusal::NoRoom(Box::new(no_room)))?;
        Ok(transaction.finish(None).changes)
    }
}
