//! Whether a service's callers get what it promises.

use std::time::Duration;

use tailbound_ledger::{Job, Task};
use tailbound_model::{Measure, PromiseState, Quantile, counted};
use tailbound_sketch::{Bounds, Spending};
use tailbound_wire::{CallCounts, CallStats, CallerId};

use super::{LATELY, Period, dilution::undiluted, quantiles};
use crate::Survey;

/// A promise is judged on its callers' requests of this time.
pub(super) const JUDGED: Duration = Duration::from_secs(10);
/// With fewer bad seconds than this, a promise is only at risk. One stall can spoil two.
const BROKEN_SECONDS: usize = 3;

/// Misses of one target, and requests.
type Misses = (u64, u64);

fn misses(counts: &CallCounts, target: usize) -> Misses {
    (counts.missed(target), counts.requests)
}

/// The caller with the most misses, if the other callers contradict it.
fn outlier(all: &CallStats, (target, quantile): (usize, Quantile)) -> Option<CallerId> {
    let worst = all.named.iter().max_by_key(|caller| caller.counts.missed(target))?;
    let (own, total) = (misses(&worst.counts, target), misses(&all.total(), target));
    quantile.is_outlier(own, total).then_some(worst.id)
}

fn misses_without(stats: &CallStats, caller: Option<CallerId>, target: usize) -> Misses {
    let named = stats.named.iter().filter(|it| Some(it.id) != caller).map(|it| &it.counts);
    let each = named.chain([&stats.others]).map(|counts| misses(counts, target));
    each.fold((0, 0), |a, b| (a.0.saturating_add(b.0), a.1.saturating_add(b.1)))
}

fn sum<'a>(periods: impl Iterator<Item = &'a Period>) -> CallStats {
    let mut all = CallStats::default();
    periods.for_each(|period| all.merge(&period.stats));
    all
}

fn percent((missed, requests): Misses) -> String {
    format!("{:.2}%", 100.0 * missed as f64 / requests.max(1) as f64)
}

/// Says so if a target would be broken were the requests that their callers left all misses.
fn abandoned(job: &Job, total: &CallCounts) -> Option<String> {
    let is_open = |(target, quantile): (usize, Quantile)| {
        let (missed, requests) = misses(total, target);
        let unknown = Spending { quantile, missed: total.unknown, requests: total.unknown };
        Bounds::of_target(Spending { quantile, missed, requests }, unknown).at_worst.is_over()
    };
    (total.unknown > 1 && quantiles(job).any(is_open)).then(|| {
        let (left, seconds) = (total.unknown, JUDGED.as_secs());
        format!(
            "its callers left {left} requests unanswered before the target in the last {seconds} s"
        )
    })
}

impl<'a> Survey<'a> {
    /// The state that its callers alone would give a promise, with the evidence, if they suffer.
    pub(crate) fn callers_verdict(&self, job: &Job) -> Option<(PromiseState, String)> {
        let periods = self.fleet.reports.services.get(&job.id)?;
        let within = |time| self.within(time, periods).iter().map(|period| &**period);
        let all = sum(within(JUDGED));
        let judge = |(target, quantile): (usize, Quantile)| {
            let outlier = outlier(&all, (target, quantile));
            let (missed, requests) = misses_without(&all, outlier, target);
            let is_bad = |period: &&Period| {
                let outlier = outlier.or_else(|| self::outlier(&period.stats, (target, quantile)));
                let (missed, requests) = misses_without(&period.stats, outlier, target);
                quantile.breaks_window(missed, requests)
            };
            (missed > 1 && quantile.is_over(missed, requests)).then(|| {
                let is_broken = missed >= quantile.convincing(requests)
                    && within(JUDGED).filter(is_bad).count() >= BROKEN_SECONDS
                    && within(LATELY).any(|period| is_bad(&period));
                (is_broken, (missed, requests))
            })
        };
        let Some((is_broken, misses)) = quantiles(job).filter_map(judge).max() else {
            let seen = self.callers_of_job(job).filter(|it| it.failing_for > it.reached_by);
            let callers = seen.map(|it| counted(it.failing_for, "calling host"));
            let reason = callers.map(|it| format!("{it} cannot get an answer from it"));
            let risk = reason.or_else(|| self.open_misses(job, &all));
            let risk = risk.map(|reason| (PromiseState::AtRisk, reason));
            return risk
                .or_else(|| Some((PromiseState::Unmeasured, abandoned(job, &all.total())?)));
        };
        let fault = if 2 * all.total().failed > misses.0 { "failed" } else { "were late" };
        let (share, seconds) = (percent(misses), JUDGED.as_secs());
        // Callers also see the wait for a handler, which such a promise leaves out.
        let is_broken = is_broken && job.spec().template.measure != Measure::Spans;
        let state = if is_broken { PromiseState::Broken } else { PromiseState::AtRisk };
        Some((state, format!("{share} of its callers' requests {fault} in the last {seconds} s")))
    }

    /// Says so if the most that can have missed among `all` is too many. That includes the misses of a
    /// caller whom the others contradict, and leaves out good calls that the job's hosts do not count.
    fn open_misses(&self, job: &Job, all: &CallStats) -> Option<String> {
        quantiles(job).find_map(|(target, quantile)| {
            let (total, seconds) = (misses(&all.total(), target), JUDGED.as_secs());
            let share = (total.0 > 1).then(|| self.counted_share(job))?;
            let known = misses_without(all, outlier(all, (target, quantile)), target);
            let disputed = (total.0.saturating_sub(known.0), total.1.saturating_sub(known.1));
            let [known, disputed] = [known, disputed].map(|it| {
                let (missed, requests) = undiluted(it, share.unwrap_or(1.0));
                Spending { quantile, missed, requests }
            });
            let Bounds { most, at_worst, .. } = Bounds::of_target(known, disputed);
            let doubt = match disputed.missed {
                0 => "which is too many if its `spans` filter counts them",
                _ => "mostly at one calling host or gateway, which may itself be at fault",
            };
            at_worst.is_over().then(|| {
                format!("{most} of its callers' requests were late or failed in the last {seconds} s, {doubt}")
            })
        })
    }

    /// [`Survey::callers_blame_version`], if callers have had misses at this replica of that version.
    pub(crate) fn callers_blame(&self, job: &'a Job, task: &Task) -> Option<String> {
        self.callers_of_task(task).filter(|seen| seen.missed_share() > 0.0)?;
        self.callers_blame_version(job).filter(|_| task.revision == job.current.revision)
    }

    /// Says so if callers find the warm replicas of the job's newest version over a target, and do not
    /// find the same of its older ones. It looks back 3 s, and leaves out hosts that are not heard.
    pub fn callers_blame_version(&self, job: &'a Job) -> Option<String> {
        let replicas = self.is_called(job.id).then(|| self.replicas(job))?;
        let [new, old] = [true, false].map(|is_new| {
            let warm = replicas.iter().filter(|it| it.measured.is_some_and(|(it, _)| !it.warming));
            let chosen = warm.filter(|it| (it.task.revision == job.current.revision) == is_new);
            let periods = chosen.filter_map(|it| self.fleet.reports.replicas.get(&it.task.id));
            sum(periods.flat_map(|periods| self.within(LATELY, periods)).map(|it| &**it))
        });
        quantiles(job).find_map(|(target, quantile)| {
            let outlier = outlier(&new, (target, quantile));
            let [new, old] = [&new, &old].map(|stats| misses_without(stats, outlier, target));
            let is_worse = |share| {
                let [new, old] = [new, old].map(|it| undiluted(it, share));
                quantile.is_outlier(new, (new.0.saturating_add(old.0), new.1.saturating_add(old.1)))
            };
            (is_worse(1.0) || new.0 > 1 && self.counted_share(job).is_some_and(is_worse)).then(|| {
                let [new, old] = [new, old].map(percent);
                format!("callers found {new} of its requests late or failed, and {old} of the older version's")
            })
        })
    }
}
