//! Making the kernel's limits on one best-effort job match the controller's.

#[cfg(test)]
mod tests;

use std::time::Duration;

use tailbound_controller::Limits;
use tailbound_isolation::{JobGroup, Result};
use tailbound_model::{Millicores, Mono, TaskId};
use tailbound_transport::clock;

use crate::{brake::Brake, chores::Chores, freezer::Freezer};

/// Without a cpuset, a process that starts after the cap on cores was set has them all, and any
/// process may take them back. So the cap is set again this often.
const CONFINE_EVERY: Duration = Duration::from_secs(1);

/// One setting, whose default is no limit.
pub(crate) struct Knob<T> {
    /// What the kernel is known to hold.
    held: Option<T>,
    pub failing: bool,
}

impl<T: Copy + Default + PartialEq> Knob<T> {
    pub fn new(known_free: bool) -> Self {
        Self { held: known_free.then(T::default), failing: false }
    }

    /// A write that fails may have been done in part, so the next call writes whatever it wants.
    pub fn ensure(&mut self, wanted: T, write: impl FnOnce(T) -> Result<()>) {
        if self.held == Some(wanted) {
            return;
        }
        let error = write(wanted).err().filter(|error| !error.is_gone());
        if let Some(error) = error.as_ref().filter(|_| !self.failing) {
            tracing::warn!(%error, "a limit on best-effort work was not changed; retrying");
        }
        (self.held, self.failing) = (error.is_none().then_some(wanted), error.is_some());
    }

    pub fn mark_stale(&mut self) {
        self.held.take_if(|held| *held != T::default());
    }
}

pub(crate) struct Enforcer {
    pub brake: Brake,
    chores: Chores,
    /// The quota, and the backstop that takes its place.
    cpu: Knob<(Option<Millicores>, Option<Millicores>)>,
    disk_rate: Knob<Option<u64>>,
    network_rate: Knob<Option<u64>>,
    cores: Knob<Option<usize>>,
    confined: Mono,
}

impl Enforcer {
    /// A group that `is_new` has no limits. Any other may have been left with some.
    pub fn new(group: JobGroup, (freezer, chores): (&Freezer, &Chores), is_new: bool) -> Self {
        Self {
            brake: Brake::new(group, freezer),
            chores: chores.clone(),
            cpu: Knob::new(is_new),
            disk_rate: Knob::new(is_new),
            network_rate: Knob::new(is_new),
            cores: Knob::new(is_new),
            confined: Mono(0),
        }
    }

    /// Limits that are in force will be set again, since a new process or group may lack them.
    pub fn add(&mut self, task: TaskId) {
        self.brake.tasks.insert(task);
        self.cpu.mark_stale();
        self.disk_rate.mark_stale();
        self.network_rate.mark_stale();
        self.cores.mark_stale();
    }

    pub fn remove(&mut self, task: TaskId) {
        self.brake.tasks.remove(&task);
    }

    /// Caps a newcomer's disk use ahead of the next tick, by when it could have broken a window.
    pub fn cap_disk(&mut self, rate: Option<u64>) {
        if rate.is_some() {
            self.disk_rate.ensure(rate, |rate| self.brake.group.set_disk_rate(rate));
        }
    }

    /// Sets the caps, and then thaws the job if it may run.
    pub fn apply(&mut self, wanted: Limits) {
        let (group, now) = (&self.brake.group, clock::now());
        if now.since(self.confined) >= CONFINE_EVERY {
            self.confined = now;
            self.cores.mark_stale();
        }
        self.cpu.ensure((wanted.cpu_quota, wanted.backstop), |(quota, backstop)| match backstop {
            Some(quota) => group.set_cpu_backstop(quota),
            None => group.set_cpu_quota(quota),
        });
        self.cores.ensure(wanted.cores, |cores| group.set_cores(cores));
        self.disk_rate.ensure(wanted.disk_rate, |rate| group.set_disk_rate(rate));
        self.network_rate.ensure(wanted.network_rate, |rate| {
            self.chores.set_network_rate(group.job(), rate);
            Ok(())
        });
        if wanted != Limits::default() || !self.brake.is_thawed() {
            tracing::debug!(job = %group.job(), ?wanted, "limits");
        }
        if !wanted.frozen {
            self.brake.thaw();
            self.brake.freeze_at = wanted.run_for.map(|slice| clock::now() + slice);
        }
    }

    /// How many of its settings the kernel has refused. The freezer counts its own.
    pub fn unapplied(&self) -> usize {
        let Self { cpu, disk_rate, network_rate, cores, brake, .. } = self;
        let all = [
            cpu.failing,
            disk_rate.failing,
            network_rate.failing,
            cores.failing,
            brake.is_failing(),
        ];
        all.into_iter().map(usize::from).sum()
    }
}
