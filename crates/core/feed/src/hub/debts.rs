//! What each silent host was taken to run, so that its own word can replace the guess.
//!
//! A replica that was stopped cannot tell which hosts had tasks meanwhile, so it notes debts of no tasks too.

use std::{collections::HashMap, ops::Range, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tailbound_model::{HostName, JobId};

use super::{expected::overlap, rosters::beyond};
use crate::host::outbox::RETENTION;

/// Each lost delta splits a debt. The oldest of any more stands for good, which understates coverage.
const MAX_PER_HOST: usize = 256;

#[derive(Clone, Debug, PartialEq)]
struct Debt {
    seconds: Range<u64>,
    /// Shared with the other parts of the debt, and with checkpoints.
    jobs: Arc<[JobId]>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Debts(HashMap<HostName, Vec<Debt>>);

/// A debt as it is stored. An overload cuts each host's into dozens, which all have the same jobs.
#[derive(Serialize, Deserialize)]
struct Record<Jobs> {
    seconds: Range<u64>,
    jobs: Jobs,
    #[serde(default)]
    has_jobs_of_last: bool,
}

impl Serialize for Debts {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.0.iter().map(|(host, debts)| {
            let record = |at: usize| {
                let Debt { seconds, jobs } = &debts[at];
                let has_jobs_of_last = at > 0 && debts[at - 1].jobs == *jobs;
                let jobs = if has_jobs_of_last { &[] } else { &jobs[..] };
                Record { seconds: seconds.clone(), jobs, has_jobs_of_last }
            };
            (host, Vec::from_iter((0..debts.len()).map(record)))
        }))
    }
}

impl<'de> Deserialize<'de> for Debts {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let hosts = HashMap::<HostName, Vec<Record<Vec<JobId>>>>::deserialize(from)?;
        let read = |records: Vec<Record<Vec<JobId>>>| {
            let mut jobs = Arc::<[JobId]>::default();
            Vec::from_iter(records.into_iter().map(|record| {
                if !record.has_jobs_of_last {
                    jobs = Arc::from(record.jobs);
                }
                Debt { seconds: record.seconds, jobs: jobs.clone() }
            }))
        };
        Ok(Self(hosts.into_iter().map(|(host, records)| (host, read(records))).collect()))
    }
}

impl Debts {
    /// The host is presumed to have run a task of each of `jobs` in `seconds`.
    pub fn charge(&mut self, host: &HostName, seconds: Range<u64>, jobs: &[JobId]) {
        let debts = self.0.entry(host.clone()).or_default();
        match debts.last_mut() {
            Some(last) if last.seconds.end == seconds.start && *last.jobs == *jobs => {
                last.seconds.end = seconds.end
            }
            _ => debts.push(Debt { seconds, jobs: jobs.into() }),
        }
        debts.drain(..debts.len().saturating_sub(MAX_PER_HOST));
    }

    /// Charges those of `jobs` that the host does not yet owe for `second`, and returns them. A second is
    /// settled twice if time leaps over it and steps back, and the host closes it only once.
    pub fn raise(&mut self, host: &HostName, second: u64, jobs: Vec<JobId>) -> Vec<JobId> {
        let seconds = second..second + 1;
        let Some((_, owed)) = self.at(host, second) else {
            self.charge(host, seconds, &jobs);
            return jobs;
        };
        let added = beyond(&jobs, owed);
        if !added.is_empty() {
            self.revise(host, seconds, |owed| [owed, &added].concat());
        }
        added
    }

    /// The host has closed `second`. Returns what it had been presumed to run.
    pub fn pay(&mut self, host: &HostName, second: u64) -> Option<Arc<[JobId]>> {
        let debts = self.0.get_mut(host)?;
        let at = debts.iter().position(|debt| debt.seconds.contains(&second))?;
        let Debt { seconds, jobs } = debts[at].clone();
        let rest = [seconds.start..second, second + 1..seconds.end].into_iter();
        let rest = rest.filter(|seconds| !seconds.is_empty());
        debts.splice(at..=at, rest.map(|seconds| Debt { seconds, jobs: jobs.clone() }));
        Some(jobs)
    }

    /// The debt that `second` lies in, and the job of each task that it presumes.
    pub fn at(&self, host: &HostName, second: u64) -> Option<(Range<u64>, &[JobId])> {
        let debt = self.0.get(host)?.iter().find(|debt| debt.seconds.contains(&second))?;
        Some((debt.seconds.clone(), &debt.jobs))
    }

    /// The part of each of the host's debts that lies in `seconds`.
    pub fn within(
        &self,
        host: &HostName,
        seconds: &Range<u64>,
    ) -> impl Iterator<Item = Range<u64>> {
        let part = |it: &Debt| it.seconds.start.max(seconds.start)..it.seconds.end.min(seconds.end);
        self.0.get(host).into_iter().flatten().map(part).filter(|part| !part.is_empty())
    }

    /// How many cells all hosts together owe for `seconds`.
    pub fn task_seconds_in(&self, seconds: &Range<u64>) -> u64 {
        let each = |debt: &Debt| overlap(&debt.seconds, seconds) * debt.jobs.len() as u64;
        self.0.values().flatten().map(each).sum()
    }

    /// Changes what is presumed in `seconds`, which lie within one debt.
    pub fn revise(
        &mut self,
        host: &HostName,
        seconds: Range<u64>,
        change: impl FnOnce(&[JobId]) -> Vec<JobId>,
    ) {
        let Some(debts) = self.0.get_mut(host) else { return };
        let Some(at) = debts.iter().position(|it| it.seconds.contains(&seconds.start)) else {
            return;
        };
        let Debt { seconds: whole, jobs } = debts[at].clone();
        let parts = [
            Debt { seconds: whole.start..seconds.start, jobs: jobs.clone() },
            Debt { seconds: seconds.clone(), jobs: change(&jobs).into() },
            Debt { seconds: seconds.end..whole.end, jobs },
        ];
        debts.splice(at..=at, parts.into_iter().filter(|debt| !debt.seconds.is_empty()));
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

#[test]
fn the_parts_of_a_debt_store_their_jobs_once() {
    let (mut debts, host) = (Debts::default(), "host".parse().unwrap());
    debts.charge(&host, 0..20, &[JobId(u64::MAX); 35]);
    debts.charge(&host, 20..30, &[]);
    (0..15).for_each(|half| drop(debts.pay(&host, 2 * half)));
    let stored = tailbound_codec::encode(&debts);
    assert!(stored.len() < 500, "{}", stored.len());
    assert_eq!(tailbound_codec::decode::<Debts>(&stored).unwrap(), debts);
}
