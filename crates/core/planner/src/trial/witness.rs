//! Finds the callers whose promises may speak against a program, and counts their requests.

use std::collections::BTreeMap;

use tailbound_ledger::{Cause, Job, Rollout, Witness};
use tailbound_model::TaskId;
use tailbound_wire::Totals;

use super::{compare::baseline, quantile_of};
use crate::{Survey, measured::Replica};

/// The most callers that are heard, and the most that are looked at to find them.
const MAX_WITNESSES: usize = 16;
const MAX_SEARCHED: usize = 64;
/// A replica's recent outcomes are means over about this many seconds.
const RECENT_SECONDS: f32 = 3.0;

/// Where the totals of a job's replicas stood at some moment.
#[derive(Clone, Debug, Default)]
pub(crate) struct Mark(BTreeMap<TaskId, Totals>);

impl Mark {
    /// Their requests since then. A replica that it has not seen before counts from now.
    pub(crate) fn read(&mut self, replicas: &[Replica]) -> Totals {
        let each = replicas.iter().filter(|it| it.measured.is_some());
        let each =
            each.map(|it| it.totals().since(*self.0.entry(it.task.id).or_insert(it.totals())));
        each.fold(Totals::default(), Totals::beside)
    }
}

impl<'a> Survey<'a> {
    /// The promised jobs that call `job`, directly or through others, and have not changed since its
    /// present program came, but for their counts. Nearest first.
    pub(crate) fn witnesses(&self, job: &'a Job) -> Vec<Witness> {
        let (mut found, mut next) = (vec![job], 0);
        while let Some(callee) = found.get(next).copied() {
            for caller in self.ledger.callers(callee) {
                let is_settled = caller.rollout == Rollout::Complete
                    || caller.stable().is_some_and(|it| it.revision == caller.current.revision)
                        && caller.cause() == Some(Cause::Scale);
                let is_unchanged = is_settled && !is_newer(caller, job, job.current.watch().first);
                if is_unchanged
                    && found.len() < MAX_SEARCHED
                    && found.iter().all(|it| it.id != caller.id)
                {
                    found.push(caller);
                }
            }
            next += 1;
        }
        found[1..].iter().filter_map(|it| self.witness(it)).take(MAX_WITNESSES).collect()
    }

    fn witness(&self, caller: &'a Job) -> Option<Witness> {
        let (quantile, replicas) = (quantile_of(caller)?, self.replicas(caller));
        let lately = replicas.iter().filter_map(|it| it.measured).map(|(_, usage)| {
            let it = usage.breach.outcomes;
            let [all, failed, missed] =
                [it.good + it.late + it.failed, it.failed, it.late + it.failed]
                    .map(|rate| (rate * RECENT_SECONDS).round() as u64);
            Totals::of_second(all, failed, missed, quantile)
        });
        let past = replicas.iter().map(Replica::totals).fold(Totals::default(), Totals::beside);
        let lately = lately.fold(Totals::default(), Totals::beside);
        Some(Witness {
            job: caller.id,
            revision: caller.current.revision,
            baseline: baseline(past, lately, quantile),
            inquiries: 0,
            rests_until: Default::default(),
        })
    }

    /// The witness's job, unless that has been deployed or stopped since. Its trouble may then be its own.
    pub(crate) fn job_of(&self, witness: &Witness) -> Option<&'a Job> {
        let job = self.ledger.job(witness.job)?;
        (job.serves() && job.current.revision == witness.revision).then_some(job)
    }

    /// Whether a job through which `caller` reaches `callee` has been deployed since version `first` of that.
    pub(crate) fn has_changed_between(&self, caller: &'a Job, callee: &Job, first: u32) -> bool {
        let leads_there = |job| self.ledger.dependencies(job).iter().any(|it| it.id == callee.id);
        let others = self.ledger.dependencies(caller).into_iter().filter(|it| it.id != callee.id);
        others.filter(|it| is_newer(it, callee, first)).any(leads_there)
    }
}

/// Whether `job` has been deployed, restarted or rolled back since version `first` of `callee` came.
fn is_newer(job: &Job, callee: &Job, first: u32) -> bool {
    let came = callee.notes.iter().find(|it| it.version == first).map(|it| it.time);
    // The log's order is surer than the clock, where it is known.
    let is_older = callee.current.version == first && job.declared_index < callee.declared_index;
    !is_older && job.notes.iter().any(|it| it.cause != Cause::Scale && Some(it.time) >= came)
}
