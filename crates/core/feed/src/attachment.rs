//! When a host or relay should look for another parent.

use std::time::Duration;

use tailbound_model::Mono;

use crate::Beacon;

/// Two of a host's pulses may go missing before it looks elsewhere.
pub const HOST_PATIENCE: Duration = Duration::from_millis(750);
/// A relay gives up on its parent sooner, so that its own hosts need not move.
pub const RELAY_PATIENCE: Duration = Duration::from_millis(300);
/// Longer than an election, during which no other parent would be any better.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);

/// What a parent is good for, worst first. A node moves only to a parent that is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quality {
    /// It is dead, paused or cut off from every server.
    Silent,
    /// It reaches servers, but not a leader.
    Leaderless,
    /// It reaches a leader.
    Good,
}

/// What has been heard from one parent.
#[derive(Clone, Copy, Debug)]
pub struct Attachment {
    patience: Duration,
    pulse: Option<Mono>,
    leader: Option<Mono>,
}

impl Attachment {
    /// A parent that has said nothing yet, and counts as silent after `patience` without a pulse.
    pub fn new(patience: Duration) -> Self {
        Self { patience, pulse: None, leader: None }
    }

    /// Notes a pulse from it.
    pub fn handle_pulse(&mut self, now: Mono, beacons: &[Beacon]) {
        self.pulse = Some(now);
        if beacons.iter().any(|beacon| beacon.leading) {
            self.leader = Some(now);
        }
    }

    /// When it will count as silent, unless a pulse comes first.
    pub fn deadline(&self) -> Mono {
        self.pulse.map_or(Mono(0), |at| at + self.patience)
    }

    /// What it is good for now.
    pub fn quality(&self, now: Mono) -> Quality {
        if now >= self.deadline() {
            Quality::Silent
        } else if self.leader.is_some_and(|at| now.since(at) < LEADER_PATIENCE) {
            Quality::Good
        } else {
            Quality::Leaderless
        }
    }
}
