//! When a host or relay should look for another parent.

use std::time::Duration;

use tailbound_model::Mono;

use crate::{Down, Load, load::Told};

/// Two of a host's pulses may go missing before it looks elsewhere.
pub const HOST_PATIENCE: Duration = Duration::from_millis(750);
/// A relay gives up on its parent sooner, so that its own hosts need not move.
pub const RELAY_PATIENCE: Duration = Duration::from_millis(300);
/// Longer than an election, during which no other parent would be any better.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);

/// A busy parent is not left for another busy one until it has been silent for this long.
pub(crate) const BUSY_PATIENCE: Duration = Duration::from_secs(3);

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
    told: Told,
}

impl Attachment {
    /// A parent that has said nothing yet, and counts as silent after `patience` without a pulse.
    pub fn new(patience: Duration) -> Self {
        Self { patience, pulse: None, leader: None, told: Told::default() }
    }

    /// Notes a message from it.
    pub fn handle_down(&mut self, now: Mono, down: &Down) {
        match down {
            Down::Pulse(beacons) => {
                self.told.handle_pulse();
                if beacons.iter().any(|beacon| beacon.leading) {
                    self.leader = Some(now);
                }
            }
            Down::Load(load) => self.told.handle_load(*load),
            // It is from a server, and on a narrow link the pulses may be waiting behind its like.
            Down::Host(..) => {}
            _ => return,
        }
        self.pulse = Some(now);
    }

    /// What it last said of its load.
    pub fn load(&self) -> Load {
        self.told.load
    }

    /// Whether a node should leave the `present` parent for this one, since that has failed it.
    pub fn is_better(&self, now: Mono, present: &Self) -> bool {
        let is_only_slow = present.load().is_busy()
            && present.pulse.is_some_and(|at| now.since(at) < BUSY_PATIENCE);
        self.quality(now) > present.quality(now) && !(is_only_slow && self.load().is_busy())
    }

    /// Whether a node that has a working parent may move here.
    pub fn has_room(&self, now: Mono) -> bool {
        self.quality(now) == Quality::Good && !self.load().is_busy()
    }

    /// Whether moving so many `hosts` here from the `present` parent would even out the load.
    pub fn is_lighter(&self, now: Mono, present: &Self, hosts: u32) -> bool {
        let (ours, theirs) = (self.load(), present.load());
        let gains =
            theirs.is_busy() || ours.hosts.saturating_add(hosts) < theirs.hosts - theirs.hosts / 10;
        self.has_room(now) && gains
    }

    /// When it will count as silent, unless a pulse comes first.
    pub fn deadline(&self) -> Mono {
        self.pulse.map_or(Mono(0), |at| at + self.patience * self.load().stretch())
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
