//! Which tasks should have reported, so that silence lowers coverage.
//!
//! A host that has not closed a second is taken to have run what it ran when it last closed one,
//! and whatever else the ledger then had running on it.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation, JobId};

/// After this much silence only the ledger speaks for a host, since its tasks may be long gone.
const TRUSTED_SECONDS: u64 = 300;
/// A sound host's last closed second is at most this far back.
const OVERDUE_SECONDS: u64 = 2;
/// A start of an agent is remembered for as long as windows are kept.
const MEMORY_SECONDS: u64 = 24 * 3600;

/// By the ledger, the job of each measured task that runs on some hosts.
pub(super) type Running = BTreeMap<HostName, Vec<JobId>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Roster {
    /// The start of its agent that closed `latest`.
    incarnation: Option<Incarnation>,
    written_off: bool,
    /// The latest second that the host closed.
    latest: u64,
    /// Bit `n` is set if it closed the second `n` before that.
    closed: u64,
    jobs: Vec<JobId>,
    /// Before this second it had no jobs, and so nothing to report.
    busy_from: u64,
    /// Other jobs that it has listed, each with the last second known to have had it.
    #[serde(default)]
    former: BTreeMap<JobId, u64>,
    /// The earlier starts of which its agent still held deltas when it closed `latest`.
    #[serde(default)]
    inherited: Vec<Incarnation>,
}

static STRANGER: Roster = Roster {
    incarnation: None,
    written_off: false,
    latest: 0,
    closed: 0,
    jobs: Vec::new(),
    busy_from: 0,
    former: BTreeMap::new(),
    inherited: Vec::new(),
};

/// What is left of `jobs` when each of `listed` is taken out once.
pub(super) fn beyond(jobs: &[JobId], listed: &[JobId]) -> Vec<JobId> {
    if jobs == listed {
        return Vec::new();
    }
    let mut rest = jobs.to_vec();
    for job in listed {
        if let Some(at) = rest.iter().position(|other| other == job) {
            rest.swap_remove(at);
        }
    }
    rest
}

impl Roster {
    fn has_closed(&self, second: u64) -> bool {
        let Some(back) = self.latest.checked_sub(second) else { return false };
        back >= u64::BITS.into() || self.closed >> back & 1 == 1
    }

    fn remember(&mut self, jobs: &[JobId], second: u64) {
        for job in jobs {
            let last = self.former.entry(*job).or_default();
            *last = second.max(*last);
        }
        self.former.retain(|_, last| self.latest.saturating_sub(*last) <= MEMORY_SECONDS);
    }

    fn jobs_in(&self, second: u64) -> &[JobId] {
        if self.written_off || second < self.busy_from { &[] } else { &self.jobs }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Rosters {
    /// Its order reaches no result.
    hosts: HashMap<HostName, Roster>,
    /// Each job's tasks over all rosters.
    tasks: BTreeMap<JobId, u64>,
    /// Tasks that a host has stopped listing, and the second in which it did, until that is settled. They
    /// still ran in the seconds before it, which a host that returns delivers after its new ones.
    dropped: Vec<(HostName, u64, JobId)>,
}

impl Rosters {
    /// If the host has a new agent, returns the old one, the last second that it closed and the job of
    /// each task in that. Spans that came late for that second would have gone up with the next.
    pub fn handle_closed(
        &mut self,
        (host, incarnation): (&HostName, Incarnation),
        inherited: Vec<Incarnation>,
        second: u64,
        jobs: Vec<JobId>,
    ) -> Option<(Incarnation, u64, Vec<JobId>)> {
        let roster = self.hosts.entry(host.clone()).or_default();
        let shifted = |bits: u64, by: u64| bits.unbounded_shl(by.min(64) as u32);
        if let Some(back) = roster.latest.checked_sub(second) {
            roster.closed |= shifted(1, back);
            roster.remember(&beyond(&jobs, &roster.jobs), second);
            return None;
        }
        roster.inherited = inherited;
        let earlier = roster.incarnation.replace(incarnation).filter(|it| *it != incarnation);
        let cut_short = earlier.map(|earlier| (earlier, roster.latest, roster.jobs.clone()));
        if roster.jobs != jobs {
            roster.remember(&beyond(&roster.jobs, &jobs), roster.latest);
        }
        if roster.jobs.is_empty() {
            roster.busy_from = second;
        }
        roster.closed = shifted(roster.closed, second - roster.latest) | 1;
        roster.latest = second;
        if mem::take(&mut roster.written_off) {
            roster.jobs.clear();
        }
        if roster.jobs != jobs {
            let gone = beyond(&roster.jobs, &jobs).into_iter();
            self.dropped.extend(gone.map(|job| (host.clone(), second, job)));
            jobs.iter().for_each(|job| *self.tasks.entry(*job).or_default() += 1);
            Self::release(&mut self.tasks, &mem::replace(&mut roster.jobs, jobs));
        }
        cut_short
    }

    fn release(tasks: &mut BTreeMap<JobId, u64>, jobs: &[JobId]) {
        for job in jobs {
            match tasks.get_mut(job) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(tasks.remove(job)),
            }
        }
    }

    pub fn knows(&self, host: &HostName) -> bool {
        self.hosts.contains_key(host)
    }

    /// Whether another start of the host's agent has taken over, and has said that it holds no delta of `start`.
    pub fn has_outlived(&self, host: &HostName, start: Incarnation) -> bool {
        let roster = self.hosts.get(host).unwrap_or(&STRANGER);
        roster.incarnation.is_some_and(|it| it != start) && !roster.inherited.contains(&start)
    }

    /// The seconds of the last minute that the host has closed, if this is its latest `start`.
    pub fn closed_by(&self, host: &HostName, start: Incarnation) -> Vec<u64> {
        let Some(roster) = self.hosts.get(host).filter(|it| it.incarnation == Some(start)) else {
            return Vec::new();
        };
        let recent = roster.latest.saturating_sub(60)..=roster.latest;
        recent.filter(|second| roster.has_closed(*second)).collect()
    }

    /// The latest second that the host has closed.
    pub fn latest(&self, host: &HostName) -> u64 {
        self.hosts.get(host).unwrap_or(&STRANGER).latest
    }

    /// Every job of which the host may still hold deltas.
    pub fn recent_jobs(&self, host: &HostName) -> impl Iterator<Item = JobId> {
        let roster = self.hosts.get(host).unwrap_or(&STRANGER);
        roster.jobs.iter().chain(roster.former.keys()).copied()
    }

    /// The job of each task that the host is taken to run in a `second` that is not settled.
    pub fn presumed(&self, host: &HostName, second: u64) -> Vec<JobId> {
        let dropped = self.dropped_after(second).filter(|it| it.0 == host).map(|(_, job)| job);
        let listed = self.hosts.get(host).unwrap_or(&STRANGER).jobs_in(second);
        listed.iter().copied().chain(dropped).collect()
    }

    pub fn is_overdue(&self, now_second: u64, host: &HostName) -> bool {
        now_second.saturating_sub(self.latest(host)) > OVERDUE_SECONDS
    }

    /// Picks the hosts of which the ledger knows more than their rosters. It reads the jobs only of
    /// hosts that are overdue, which in a sound fleet are the idle ones.
    pub fn sift<'a>(
        &self,
        now_second: u64,
        hosts: impl Iterator<Item = (&'a HostName, impl Iterator<Item = JobId>)>,
    ) -> Running {
        let pick = |(host, jobs): (&HostName, _)| {
            let roster = self.hosts.get(host).unwrap_or(&STRANGER);
            let silence = now_second.saturating_sub(roster.latest);
            let jobs = (silence > OVERDUE_SECONDS).then(|| Vec::from_iter(jobs))?;
            // A roster may be written off before the coming second is settled.
            let listed =
                if 2 * silence > TRUSTED_SECONDS { &[] } else { roster.jobs_in(now_second) };
            (!beyond(&jobs, listed).is_empty()).then(|| (host.clone(), jobs))
        };
        hosts.filter_map(pick).collect()
    }

    /// The hosts on which these rosters list a task that the `others` lack, with their jobs.
    pub fn beyond<'a>(
        &'a self,
        others: &'a Self,
    ) -> impl Iterator<Item = (&'a HostName, &'a [JobId])> {
        let listed = self.hosts.iter().map(|(host, roster)| (host, roster.jobs_in(u64::MAX)));
        listed.filter(|(host, jobs)| {
            let other = others.hosts.get(*host).unwrap_or(&STRANGER);
            !beyond(jobs, other.jobs_in(u64::MAX)).is_empty()
        })
    }

    /// How many tasks the job has, by each host's latest word.
    pub fn tasks(&self, job: JobId) -> u64 {
        self.tasks.get(&job).copied().unwrap_or(0)
    }

    /// How many tasks the job is taken to have in `second`, beyond those that [`Self::tasks`] counts.
    pub fn more_tasks(&self, job: JobId, second: u64, running: &Running) -> u64 {
        let all = self.unlisted(second, running).chain(self.dropped_after(second));
        all.filter(|(_, other)| *other == job).count() as u64
    }

    fn dropped_after(&self, second: u64) -> impl Iterator<Item = (&HostName, JobId)> {
        let later = self.dropped.iter().filter(move |(_, at, _)| second < *at);
        later.map(|(host, _, job)| (host, *job))
    }

    /// The job of each `running` task that no roster expects, on a host that has not closed `second`.
    fn unlisted<'a>(
        &'a self,
        second: u64,
        running: &'a Running,
    ) -> impl Iterator<Item = (&'a HostName, JobId)> {
        running.iter().flat_map(move |(host, jobs)| {
            let roster = self.hosts.get(host).unwrap_or(&STRANGER);
            let jobs = if roster.has_closed(second) { &[] } else { &jobs[..] };
            beyond(jobs, roster.jobs_in(second)).into_iter().map(move |job| (host, job))
        })
    }

    /// Each host that has not closed `second`, with the job of each task that it is taken to run.
    pub fn absent(&self, second: u64, running: &Running) -> HashMap<HostName, Vec<JobId>> {
        let silent = self.hosts.iter().filter(|(_, roster)| !roster.has_closed(second));
        let busy = silent.filter(|(_, roster)| !roster.jobs_in(second).is_empty());
        let mut absent: HashMap<_, _> =
            busy.map(|(host, roster)| (host.clone(), roster.jobs_in(second).to_vec())).collect();
        let owes = |host| self.hosts.get(host).is_some_and(|it: &Roster| !it.has_closed(second));
        let dropped = self.dropped_after(second).filter(|(host, _)| owes(*host));
        for (host, job) in self.unlisted(second, running).chain(dropped) {
            absent.entry(host.clone()).or_default().push(job);
        }
        absent
    }

    /// The hosts that have not closed `second`, whatever they are taken to run.
    pub fn silent(&self, second: u64) -> impl Iterator<Item = &HostName> {
        self.hosts.iter().filter(move |(_, it)| !it.has_closed(second)).map(|(host, _)| host)
    }

    /// The job of each task that [`Self::all_tasks`] counts, by host.
    pub fn listed(&self) -> Running {
        let each =
            self.hosts.iter().map(|(host, it)| (host.clone(), it.jobs_in(u64::MAX).to_vec()));
        each.filter(|(_, jobs)| !jobs.is_empty()).collect()
    }

    /// Each job's tasks, by each host's latest word.
    pub fn all_tasks(&self) -> BTreeMap<JobId, u64> {
        self.tasks.clone()
    }

    pub fn forget(&mut self, host: &HostName) {
        if let Some(roster) = self.hosts.remove(host).filter(|one| !one.written_off) {
            Self::release(&mut self.tasks, &roster.jobs);
        }
    }

    /// Time has stepped back to `now_second`, so what hosts closed beyond it is owed again.
    pub fn step_back(&mut self, now_second: u64) {
        self.dropped.retain(|(_, at, _)| *at <= now_second);
        for roster in self.hosts.values_mut().filter(|roster| roster.latest > now_second) {
            let by = (roster.latest - now_second).min(64) as u32;
            (roster.latest, roster.closed) = (now_second, roster.closed.unbounded_shr(by));
            roster.busy_from = roster.busy_from.min(now_second.saturating_sub(u64::BITS.into()));
        }
    }

    pub fn sweep(&mut self, settled: u64) {
        self.dropped.retain(|(_, at, _)| *at > settled);
        self.hosts.retain(|_, roster| {
            let silence = settled.saturating_sub(roster.latest);
            if silence > TRUSTED_SECONDS && !mem::replace(&mut roster.written_off, true) {
                Self::release(&mut self.tasks, &roster.jobs);
            }
            silence <= MEMORY_SECONDS
        });
    }
}

#[test]
fn a_second_that_a_returning_host_skips_is_owed_by_the_tasks_that_it_had_before() {
    let (mut rosters, host) = (Rosters::default(), "h".parse().unwrap());
    let mut owing_after = |second, tasks| {
        rosters.handle_closed((&host, Incarnation(1)), Vec::new(), second, vec![JobId(1); tasks]);
        rosters.absent(149, &Running::new()).into_values().flatten().count()
    };
    let closes = [(100, 3), (150, 3), (151, 1), (149, 3)];
    assert_eq!(closes.map(|(second, tasks)| owing_after(second, tasks)), [3, 3, 3, 0]);
}
