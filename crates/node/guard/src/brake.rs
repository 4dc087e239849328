//! Stopping one best-effort job, though the kernel's freezer may balk, and never with a lock that a
//! service needs.

use std::{collections::BTreeSet, time::Duration};

use tailbound_isolation::JobGroup;
use tailbound_model::{Mono, TaskId};
use tailbound_transport::clock;

use crate::{freezer::Freezer, knobs::Knob, locks::Sharing};

/// A job that is caught with a lock runs for this long before the next try.
const LET_GO: Duration = Duration::from_millis(2);
/// If nobody waits for the lock, the tries end after this long: some locks are held for good.
const PATIENCE: Duration = Duration::from_millis(20);

pub(crate) struct Brake {
    pub group: JobGroup,
    /// Listing them would wait for whoever is adding one.
    pub tasks: BTreeSet<TaskId>,
    /// Present if it takes a lock that a service needs.
    pub sharing: Option<Sharing>,
    /// When [`Brake::tend`] is to freeze it.
    pub freeze_at: Option<Mono>,
    freezer: Freezer,
    /// Whether the freezer's latest order is to thaw.
    thawed: bool,
    /// Whether signals stand in for a freeze that the kernel has not taken.
    stopped: Knob<bool>,
    /// When the present tries to catch it without the lock began.
    trying_since: Option<Mono>,
}

impl Brake {
    pub fn new(group: JobGroup, freezer: &Freezer) -> Self {
        Self {
            group,
            tasks: BTreeSet::new(),
            sharing: None,
            freeze_at: None,
            freezer: freezer.clone(),
            thawed: false,
            stopped: Knob::new(true),
            trying_since: None,
        }
    }

    /// An agent may have left the job's processes stopped, and a keeper its group frozen.
    pub fn take_over(&mut self) {
        (self.stopped, self.thawed) = (Knob::new(false), false);
    }

    pub fn is_thawed(&self) -> bool {
        self.thawed
    }

    /// Whether the kernel has refused a signal. The freezer counts its own failures.
    pub fn is_failing(&self) -> bool {
        self.stopped.failing
    }

    /// Freezes the job. Call it again for as long as that is wanted: the keeper thaws jobs too, as
    /// does a kill on cgroup v1.
    pub fn freeze(&mut self) {
        let was_running = std::mem::take(&mut self.thawed);
        if was_running {
            tracing::debug!(job = %self.group.job(), "frozen");
        }
        self.freeze_at = None;
        if !self.freezer.set(Some(self.group.job()), true) {
            // The last signals may have missed a process that was being born.
            self.stopped.mark_stale();
            self.set_stopped(true);
        }
        let now = clock::now();
        let since = self.trying_since.take().unwrap_or(now);
        let is_patient = was_running && now.since(since) < PATIENCE;
        if self.sharing.as_ref().is_some_and(|it| it.is_in_the_way(is_patient)) {
            self.thaw();
            (self.freeze_at, self.trying_since) = (Some(now + LET_GO), Some(since));
        }
    }

    /// Freezes the job if that is due, and says when it will be next.
    pub fn tend(&mut self, now: Mono) -> Option<Mono> {
        if self.freeze_at? <= now {
            self.freeze();
        }
        self.freeze_at
    }

    pub fn thaw(&mut self) {
        if !std::mem::replace(&mut self.thawed, true) {
            self.freezer.set(Some(self.group.job()), false);
        }
        self.set_stopped(false);
        (self.freeze_at, self.trying_since) = (None, None);
    }

    pub fn set_stopped(&mut self, stopped: bool) {
        self.stopped.ensure(stopped, |it| self.group.set_stopped(self.tasks.iter().copied(), it));
    }
}

impl Drop for Brake {
    fn drop(&mut self) {
        self.freezer.forget(self.group.job());
    }
}
