//! What each silent host was taken to run, so that its own word can replace the guess.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId};

use crate::host::outbox::RETENTION;

/// Each lost delta splits a debt. The oldest of any more stands for good, which understates coverage.
const MAX_PER_HOST: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Debt {
    seconds: Range<u64>,
    jobs: Vec<JobId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Debts(BTreeMap<HostName, Vec<Debt>>);

impl Debts {
    /// The host is presumed to have run a task of each of `jobs` in `second`.
    pub fn charge(&mut self, host: &HostName, second: u64, jobs: Vec<JobId>) {
        let debts = self.0.entry(host.clone()).or_default();
        match debts.last_mut() {
            Some(last) if last.seconds.end == second && last.jobs == jobs => last.seconds.end += 1,
            _ => debts.push(Debt { seconds: second..second + 1, jobs }),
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

    /// Forgets those that no host can pay any more.
    pub fn sweep(&mut self, settled: u64) {
        self.0.retain(|_, debts| {
            debts.retain(|debt| settled.saturating_sub(debt.seconds.end) <= RETENTION.as_secs());
            !debts.is_empty()
        });
    }
}
