//! Making the kernel's limits on one best-effort job match the controller's.

use tailbound_controller::Limits;
use tailbound_isolation::{JobGroup, Result};
use tailbound_model::Mono;
use tailbound_transport::clock;

use crate::freezer::Freezer;

pub(crate) struct Knobs {
    group: JobGroup,
    freezer: Freezer,
    /// What the kernel holds; `None` if an earlier agent may have set anything.
    applied: Option<Limits>,
    /// Whether limits that are in force must be set again, because new processes or a new group
    /// may lack them.
    stale: bool,
    failing: bool,
    /// When its slice of this tick ends.
    pub freeze_at: Option<Mono>,
}

impl Knobs {
    pub fn new(group: JobGroup, freezer: Freezer, adopted: bool) -> Self {
        Self {
            group,
            freezer,
            applied: (!adopted).then(Limits::default),
            stale: false,
            failing: false,
            freeze_at: None,
        }
    }

    pub fn mark_stale(&mut self) {
        self.stale = true;
    }

    /// Caps a newcomer's disk use ahead of the next tick, by when it could have broken a window.
    pub fn cap_disk(&mut self, rate: Option<u64>) {
        if rate.is_some() {
            let result = self.group.set_disk_rate(rate);
            self.applied.iter_mut().for_each(|applied| applied.disk_rate = rate);
            self.note(result);
        }
    }

    /// Freezes the job ahead of the next tick.
    pub fn freeze(&mut self) {
        self.freeze_at = None;
        self.set_frozen(Limits { frozen: true, ..Limits::default() });
    }

    /// The quick and urgent half of [`Knobs::apply`], to be done for all jobs first.
    pub fn set_frozen(&mut self, wanted: Limits) {
        if wanted.frozen && self.differs(wanted, |limits| limits.frozen) {
            let result = self.freezer.set(Some(self.group.job()), true);
            tracing::debug!(job = %self.group.job(), "frozen");
            self.applied.iter_mut().for_each(|applied| applied.frozen = result.is_ok());
            self.note(result);
        }
    }

    /// Sets the caps, and then thaws the job if it may run.
    pub fn apply(&mut self, wanted: Limits) {
        if self.applied != Some(wanted) {
            tracing::debug!(job = %self.group.job(), ?wanted, "limits");
        }
        let group = &self.group;
        let results = [
            self.differs(wanted, |l| l.cores).then(|| group.set_cores(wanted.cores)),
            self.differs(wanted, |l| (l.cpu_quota, l.backstop)).then(|| match wanted.backstop {
                Some(quota) => group.set_cpu_backstop(quota),
                None => group.set_cpu_quota(wanted.cpu_quota),
            }),
            self.differs(wanted, |l| l.disk_rate).then(|| group.set_disk_rate(wanted.disk_rate)),
            self.differs(wanted, |l| l.network_rate)
                .then(|| group.set_network_rate(wanted.network_rate)),
            self.differs(wanted, |l| l.frozen)
                .then(|| self.freezer.set(Some(group.job()), wanted.frozen)),
        ];
        (self.applied, self.stale) = (Some(wanted), false);
        self.freeze_at = wanted.run_for.map(|slice| clock::now() + slice);
        if results.iter().any(Option::is_some) {
            let result = results.into_iter().flatten().collect::<Result<()>>();
            if result.is_err() && wanted == Limits::default() {
                self.applied = None;
            }
            self.note(result);
        }
    }

    fn differs<T: PartialEq + Default>(&self, wanted: Limits, knob: fn(Limits) -> T) -> bool {
        self.applied.is_none_or(|applied| knob(applied) != knob(wanted))
            || (self.stale && knob(wanted) != T::default())
    }

    fn note(&mut self, result: Result<()>) {
        let error = result.err().filter(|error| !error.is_gone());
        if let Some(error) = error.as_ref().filter(|_| !self.failing) {
            tracing::warn!(%error, "a limit on best-effort work was not applied");
        }
        self.failing = error.is_some();
    }
}

impl Drop for Knobs {
    fn drop(&mut self) {
        self.freezer.forget(self.group.job());
    }
}
