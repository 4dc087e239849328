//! The freeze that follows an alarm. It is the one cut that works on any resource, so if it does not
//! help, batch work is not the cause.

use tailbound_model::{Mono, Resource, TaskId};

use super::{Host, Policy, seconds};
use crate::{TICK, sample::Sample, service::Service};

#[derive(Debug)]
pub(super) struct Check {
    pub task: TaskId,
    /// Whether only the jobs on trial are frozen so far.
    pub is_narrow: bool,
    pub alarm: Sample,
    /// The requests of the last tick before the freeze, by when a pause of the task's own is
    /// mostly over; and those since it was last ill.
    pub before: Sample,
    pub after: Sample,
    began: Mono,
    since: Mono,
    /// Since when it has been no better, and its least tail so far.
    unwell: (Mono, f64),
}

impl Check {
    pub fn new(now: Mono, task: TaskId, service: &Service, alarm: Sample, is_narrow: bool) -> Self {
        let (mut before, after) = (Sample::default(), Sample::default());
        before.add(now, (now - TICK, now), service);
        let unwell = (now, f64::MAX);
        Self { task, is_narrow, alarm, before, after, began: now, since: now, unwell }
    }

    /// Takes a tick, and says whether the task recovered once that is known. Batch work was last `busy`.
    pub fn step(&mut self, policy: &Policy, host: &Host, busy: Mono) -> Option<bool> {
        let (now, service) = (host.now, &host.services[&self.task]);
        self.before.add(now, (self.began - TICK, self.began), service);
        self.after.add(now, (self.since, now + TICK), service);
        if !self.after.is_alarm(policy, service) {
            let is_silent = seconds(self.since, now) > 2.0 * policy.longest_sample;
            let is_well = self.after.is_clean(policy, now) || self.after.is_complete(policy, 1.0);
            return (is_well || is_silent).then_some(true);
        }
        // A backlog that is draining is given time.
        let ill = std::mem::take(&mut self.after);
        self.since = ill.span.map_or(now, |(_, last)| last);
        if ill.tail(policy, service) < 0.9 * self.unwell.1 {
            self.unwell = (now, ill.tail(policy, service));
        }
        // So are writes that were under way, and queries that a job left running elsewhere.
        let writes = service.waits_for(Resource::Disk)
            && host.jobs.values().any(|it| it.wants.is_notable(Resource::Disk));
        let lag = if writes { 4.0 * policy.disk_lag } else { 0.0 };
        let running = if self.is_narrow {
            0.0
        } else {
            seconds(self.began + 8 * TICK, busy).min(policy.patience)
        };
        let waited = seconds(self.unwell.0, now) - lag - running;
        if self.is_narrow && waited > policy.patience / 4.0 {
            (self.is_narrow, self.unwell.0) = (false, now);
        }
        (waited > policy.patience).then_some(false)
    }

    /// Whether the task has gone silent, as it does when a frozen job holds its lock.
    pub fn is_stuck(&self, policy: &Policy, now: Mono) -> bool {
        self.after.span.is_none() && seconds(self.since, now) > policy.patience / 3.0
    }
}
