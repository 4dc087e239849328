//! What all of a service's replicas show together: how much batch work slows it, and how much of its
//! trouble it also has without any.

use tailbound_wire::{Budget, Digest, Ground, Resident, Tail};

use crate::placement::is_working;

/// The [`Evidence::slowdown`] that is assumed of a service that computes or syncs, and of one that waits
/// for something else. A pressure of 0.75 multiplied the tails of four real services by 1.8 to 3.
const ASSUMED: (f32, f32) = (1.2, 0.4);
/// The assumption weighs as much as 20 replica-seconds at a pressure of 1 and 20 at none.
const ASSUMED_WEIGHT: f32 = 10.0;
/// A tail counts as at most this many times its target, so that one stall does not outweigh the rest.
pub(super) const MAX_TAIL: f32 = 1.5;
pub(super) const MIN_TAIL: f32 = 0.01;

/// Fading sums over replica-seconds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Evidence {
    all: Count,
    /// Of replicas with no batch work on their hosts.
    lone: Count,
    working: f32,
    /// For the regression of the tail's logarithm on the pressure.
    pressure: f32,
    tail: f32,
    pressure_squared: f32,
    product: f32,
    /// Of the second in progress: the replicas that were read, and the sum of their pressures if any has batch work.
    read: (f32, Option<f32>),
    latest_pressure: Option<f32>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    seconds: f32,
    bad: f32,
}

impl Count {
    fn add(&mut self, resident: &Resident) {
        self.seconds += 1.0;
        self.bad += f32::from(resident.budget.bad_for > 0);
    }

    fn bad_share(self) -> f32 {
        self.bad / self.seconds.max(1.0)
    }
}

impl Evidence {
    /// `pressure` is that of the replica's host, if it has any batch work.
    pub(super) fn add(&mut self, digest: &Digest, resident: &Resident, pressure: Option<f32>) {
        self.read.0 += 1.0;
        if let Some(pressure) = pressure {
            *self.read.1.get_or_insert(0.0) += pressure;
        }
        let (Tail::Measured { recent, .. }, false) = (resident.tail, resident.warming) else {
            return;
        };
        self.all.add(resident);
        if pressure.is_none() {
            self.lone.add(resident);
        }
        // A tail that is good only because all batch work is held back does not show that the work is harmless.
        let is_shielded = digest.batch.iter().filter_map(|it| it.restraint).any(|it| {
            it.victim == resident.job && matches!(it.ground, Ground::TotalUse | Ground::Budget)
        });
        let tail = recent.max(if is_shielded { 1.0 } else { MIN_TAIL }).min(MAX_TAIL).ln();
        let pressure = pressure.unwrap_or(0.0);
        self.working += f32::from(is_working(resident));
        self.pressure += pressure;
        self.tail += tail;
        self.pressure_squared += pressure * pressure;
        self.product += pressure * tail;
    }

    /// Returns the mean pressure on its replicas, if any has batch work on its host.
    pub(super) fn close_second(&mut self) -> Option<f32> {
        let Self { all, lone, working, pressure, tail, pressure_squared, product, .. } = self;
        let counts = [&mut all.seconds, &mut all.bad, &mut lone.seconds, &mut lone.bad];
        for sum in counts.into_iter().chain([working, pressure, tail, pressure_squared, product]) {
            *sum *= 1.0 - 1.0 / Budget::HORIZON as f32;
        }
        let (replicas, pressures) = std::mem::take(&mut self.read);
        if replicas > 0.0 {
            self.latest_pressure = pressures.map(|sum| sum / replicas);
        }
        self.latest_pressure
    }

    /// The logarithm of the factor by which a pressure of 1 multiplies its tail.
    pub(super) fn slowdown(&self) -> f32 {
        let seconds = self.all.seconds.max(1.0);
        let assumed = if 2.0 * self.working < self.all.seconds { ASSUMED.1 } else { ASSUMED.0 };
        let variance = (self.pressure_squared - self.pressure * self.pressure / seconds).max(0.0);
        let covariance = self.product - self.pressure * self.tail / seconds;
        ((covariance + ASSUMED_WEIGHT * assumed) / (variance + ASSUMED_WEIGHT)).max(f32::EPSILON)
    }

    /// The part of its bad windows that it would have with no batch work, going by the replicas that have none.
    pub(super) fn own_part(&self) -> f32 {
        (self.lone.bad_share() / self.all.bad_share().max(f32::EPSILON)).min(1.0)
    }
}
