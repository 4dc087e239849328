//! Room for the bursts of services whose reservations are still only their owners' guesses.
//!
//! A measured reservation includes a third more than its use. A declared one may be the bare use,
//! and a host that is filled with those has no idle CPU left to work off a queue.

use tailbound_ledger::Host;
use tailbound_model::{Class, Millicores};

use crate::measured::{HostView, Survey};

/// Services that share cores also share their bursts, so the headroom grows only with the square
/// root of their CPU. This factor fills 3 cores to about 78%, and 32 to 92%.
const POOLING_FACTOR: f64 = 0.45;

/// The reservations on one host that no measurement backs.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Unproven {
    sum: Millicores,
    largest: Millicores,
}

impl Unproven {
    pub(super) fn with(self, cpu: Millicores, count: u32) -> Self {
        Self {
            sum: self.sum + Millicores(cpu.0.saturating_mul(count)),
            largest: self.largest.max(cpu),
        }
    }

    /// The largest is left out, so that one service may take a whole host.
    pub(super) fn headroom(self) -> Millicores {
        Millicores::from_cores(POOLING_FACTOR * (self.sum - self.largest).cores().sqrt())
    }
}

impl Survey<'_> {
    pub(super) fn unproven(&self, host: &Host, view: &HostView) -> Unproven {
        let services = host
            .tasks
            .values()
            .filter(|task| task.class == Class::Guaranteed && !task.is_stopping());
        let unproven = services.filter(|task| {
            view.resident(task.id)
                .and_then(|(_, usage)| self.use_at_promised_rate(task, usage))
                .is_none()
        });
        unproven.fold(Unproven::default(), |sum, task| sum.with(task.charge.cpu, 1))
    }
}
