//! Which files make up the latency history, and the lives of the tasks that should be in it.

use std::{ops::Range, sync::Arc};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_history::{Change, Life, Manifest};
use tailbound_model::{HostName, JobId, TaskId};
use tailbound_wire::Phase;

use crate::{Host, HostId, Intent, Job, Ledger, Standing, Steady, Task};

/// The cluster version that keeps the manifest.
const VERSION: u32 = 3;
/// An agent of an earlier version closes no idle second, so its first whole one comes this long after a start.
const FIRST_WINDOW_SECONDS: u64 = 2;
/// Beyond so many, the history gives up the coverage of the seconds that it has not settled.
const MAX_RECENT: usize = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Latency {
    manifest: Arc<Manifest>,
    /// The lives that have begun or ended in seconds that the history has not settled.
    recent: OrdMap<(HostId, TaskId), Recent>,
}

/// A job, a first second, and the second after the last if there is one yet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Recent(JobId, u64, Option<u64>);

impl Ledger {
    /// The latency history's files, once every server can keep them.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.latency.manifest
    }

    /// Whether the cluster's version lets the manifest change.
    pub fn keeps_manifest(&self) -> bool {
        self.cluster_version() >= VERSION
    }

    /// Gives a restored backup the history that its folder has.
    pub fn replace_manifest(&mut self, manifest: Manifest) {
        self.latency = Latency { manifest: manifest.into(), recent: OrdMap::new() };
    }

    /// Every host with its lives, and also a forgotten one while it has any that have not been settled.
    pub fn all_lives(&self) -> impl Iterator<Item = (&HostName, impl Iterator<Item = Life>)> {
        let has_recent = |host: &Host| {
            self.latency
                .recent
                .range((host.id, TaskId(0))..=(host.id, TaskId(u64::MAX)))
                .next()
                .is_some()
        };
        let hosts = self
            .hosts
            .iter()
            .filter(move |host| host.standing != Standing::Forgotten || has_recent(host));
        hosts.map(move |host| (host.name(), self.lives(host)))
    }

    /// The lives on `host` that may reach past [`Manifest::settled_until`]. Those on a host that was given up
    /// are among them, since its tasks may still be serving.
    fn lives<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = Life> + 'a {
        let live = host.tasks.values().filter(|task| self.is_measured(task));
        let live =
            live.map(move |task| Life { job: task.job, seconds: self.life_start(task)..u64::MAX });
        let recent = std::iter::once(()).flat_map(|()| {
            self.latency.recent.range((host.id, TaskId(0))..=(host.id, TaskId(u64::MAX)))
        });
        live.chain(self.router_lives(host)).chain(
            recent.filter_map(|(_, &Recent(job, start, end))| {
                Some(Life { job, seconds: start..end? })
            }),
        )
    }

    /// Whether the task may be serving requests that its host should report.
    fn is_measured(&self, task: &Task) -> bool {
        let may_run = || match self.host(task.host).hello.version {
            VERSION.. => !matches!(task.intent, Intent::Wait(_)),
            _ => matches!(task.phase, Some(Phase::Running { .. })),
        };
        task.class.is_committed() && !task.batch && task.trial.is_none() && may_run()
    }

    fn life_start(&self, task: &Task) -> u64 {
        // An outage makes the cluster's own clock too late, and a step back the logged second.
        let by_steady = self.second_of(task.assigned);
        match self.latency.recent.get(&(task.host, task.id)) {
            Some(&Recent(_, start, _)) if start <= self.second() + FIRST_WINDOW_SECONDS => start,
            None if !self.manifest().awaits_import() => {
                by_steady.min(self.manifest().settled_until())
            }
            _ => by_steady,
        }
    }

    pub(crate) fn second(&self) -> u64 {
        self.stamp.wall.0 / 1000
    }

    /// The fleet second of an earlier moment. It is too late by any time since then without a leader.
    pub(crate) fn second_of(&self, moment: Steady) -> u64 {
        self.stamp.wall.0.saturating_sub(self.stamp.steady.since(moment).as_millis() as u64) / 1000
    }

    /// The second in which a task that is ready became so.
    fn ready_since(&self, task: &Task) -> u64 {
        task.since_wall.map_or(self.second_of(task.since), |it| it.0 / 1000)
    }

    /// The seconds up to now in which the job may have had a promise that had begun, and no replica ready.
    pub fn unready_seconds(&self, job: &Job) -> Range<u64> {
        let ready = self.tasks_of(job).filter(|(task, host)| task.is_ready(host));
        let first = if job.current.version > 1 { 0 } else { self.second_of(job.declared) };
        first..ready.map(|(task, _)| self.ready_since(task)).min().unwrap_or(u64::MAX)
    }

    /// A task has come, changed or gone.
    pub(crate) fn note_life(&mut self, before: Option<&Task>, after: Option<&Task>) {
        let measured = |task: &&Task| self.keeps_manifest() && self.is_measured(task);
        let (task, life) = match (before.filter(measured), after.filter(measured)) {
            (None, Some(task)) => {
                let is_old = self.host(task.host).hello.version < VERSION;
                (
                    task,
                    Recent(
                        task.job,
                        self.second() + FIRST_WINDOW_SECONDS * u64::from(is_old),
                        None,
                    ),
                )
            }
            (Some(task), None) => {
                (task, Recent(task.job, self.life_start(task), Some(self.second() + 1)))
            }
            _ => return,
        };
        self.latency.recent.insert((task.host, task.id), life);
        if self.latency.recent.len() > MAX_RECENT {
            let unsettled = self.manifest().settled_until()..self.second() + 1;
            Arc::make_mut(&mut self.latency.manifest).doubt(unsettled);
            self.latency.recent.clear();
        }
    }

    pub(crate) fn change_latency(&mut self, change: &Change) {
        let (before, now) = (self.manifest().settled_until(), self.second());
        let _may_be_stale = Arc::make_mut(&mut self.latency.manifest).apply(change);
        let until = self.manifest().settled_until();
        // One that lies ahead is from before a step back of time.
        let pending = until..=now + FIRST_WINDOW_SECONDS;
        let is_past = |&Recent(_, start, end): &Recent| {
            until != before && !pending.contains(&end.unwrap_or(start))
        };
        let past =
            self.latency.recent.iter().filter(|(_, life)| is_past(life)).map(|(key, _)| *key);
        for key in Vec::from_iter(past) {
            self.latency.recent.remove(&key);
        }
    }
}
