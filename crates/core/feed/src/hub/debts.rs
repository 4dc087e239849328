//! What each silent host was taken to run, so that its own word can replace the guess.
//!
//! A replica that was stopped cannot tell which hosts had tasks meanwhile, so it notes debts of no tasks too.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId};

use crate::host::outbox::RETENTION;

/// Each lost delta splits a debt. The oldest of any more stands for good, which understates coverage.
const MAX_PER_HOST: usize = 256;
/// A revision changes a cell in each of its seconds, and a wrong clock can make a debt years long.
const MAX_REVISED_SECONDS: u64 = 3600;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Debt {
    seconds: Range<u64>,
    jobs: Vec<JobId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Debts(BTreeMap<HostName, Vec<Debt>>);

impl Debts {
    /// The host is presumed to have run a task of each of `jobs` in `seconds`.
    pub fn charge(&mut self, host: &HostName, seconds: Range<u64>, jobs: Vec<JobId>) {
        let debts = self.0.entry(host.clone()).or_default();
        match debts.last_mut() {
            Some(last) if last.seconds.end == seconds.start && last.jobs == jobs => {
                last.seconds.end = seconds.end
            }
            _ => debts.push(Debt { seconds, jobs }),
        }
        debts.drain(..debts.len().saturating_sub(MAX_PER_HOST));
    }

    /// The host has closed `second`. Returns what it had been presumed to run.
    pub fn pay(&mut self, host: &HostName, second: u64) -> Option<Vec<JobId>> {
        let debts = self.0.get_mut(host)?;
        let at = debts.iter().position(|debt| debt.seconds.contains(&second))?;
        let Debt { seconds, jobs } = debts[at].clone();
        let rest = [seconds.start..second, second + 1..seconds.end].into_iter();
        let rest = rest.filter(|seconds| !seconds.is_empty());
        debts.splice(at..=at, rest.map(|seconds| Debt { seconds, jobs: jobs.clone() }));
        Some(jobs)
    }

    /// The host has just paid for `second`, in which it ran `jobs` and not what was `presumed`. Returns
    /// the seconds after it for which the same was presumed, and which are now owed for `jobs`.
    pub fn revise(
        &mut self,
        host: &HostName,
        second: u64,
        (presumed, jobs): (&[JobId], Vec<JobId>),
    ) -> Option<Range<u64>> {
        let debts = self.0.get_mut(host)?;
        let follows = |debt: &Debt| debt.seconds.start == second + 1 && debt.jobs == presumed;
        let at = debts.iter().position(follows)?;
        let Range { start, end } = debts[at].seconds;
        let seconds = start..end.min(start.saturating_add(MAX_REVISED_SECONDS));
        let rest = Debt { seconds: seconds.end..end, jobs: presumed.to_vec() };
        let both = [Debt { seconds: seconds.clone(), jobs }, rest];
        debts.splice(at..=at, both.into_iter().filter(|debt| !debt.seconds.is_empty()));
        Some(seconds)
    }

    /// Time has stepped back to `settled`. A later debt of no tasks would hide the one that is charged next.
    pub fn step_back(&mut self, settled: u64) {
        for debt in self.0.values_mut().flatten().filter(|debt| debt.jobs.is_empty()) {
            debt.seconds.end = debt.seconds.end.min(settled + 1);
        }
        self.0.values_mut().for_each(|debts| debts.retain(|debt| !debt.seconds.is_empty()));
    }

    /// Forgets those that no host can pay any more.
    pub fn sweep(&mut self, settled: u64) {
        self.0.retain(|_, debts| {
            debts.retain(|debt| settled.saturating_sub(debt.seconds.end) <= RETENTION.as_secs());
            !debts.is_empty()
        });
    }
}
