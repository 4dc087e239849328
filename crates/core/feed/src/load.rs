//! What a relay tells the nodes below it of how busy it is, and how it finds out how busy its parents are.

use serde::{Deserialize, Serialize};
use tailbound_model::Mono;

use crate::Channel;

/// A relay's load. It goes before each pulse to a lower relay, and to a host while there is a limit or it is large.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The hosts that it carries, at any depth.
    pub hosts: u32,
    /// The sketch deltas that each host may send in a second, besides those that may show a breach.
    pub limit: Option<f32>,
    /// How often it has doubled the time between a host's pulses, for want of CPU.
    pub doublings: u8,
}

impl Load {
    pub(crate) const MAX_DOUBLINGS: u8 = 3;

    /// Whether its hosts take several [`crate::MERGE_INTERVAL`]s to report one second.
    pub fn is_large(&self) -> bool {
        self.hosts >= 1000
    }

    /// How many times as far apart as usual a host's pulses are.
    pub fn stretch(&self) -> u32 {
        1 << self.doublings.min(Self::MAX_DOUBLINGS)
    }

    /// Whether it, or the servers behind it, cannot take all that its hosts measure.
    pub fn is_busy(&self) -> bool {
        self.limit.is_some_and(|limit| limit < 1.0)
    }
}

/// A relay sends this up each channel, and its parent sends it back, so that it times the queues.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// The channel.
    pub channel: Channel,
    /// The relay's clock when it was queued.
    pub sent: Mono,
    /// As in [`Load`].
    pub hosts: u32,
}

/// A parent's latest word on its load. A pulse with no word before it lifts the limit, and silence does not.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Told {
    pub load: Load,
    is_new: bool,
}

impl Told {
    pub fn handle_load(&mut self, load: Load) {
        *self = Self { load, is_new: true };
    }

    pub fn handle_pulse(&mut self) {
        if !std::mem::take(&mut self.is_new) {
            self.load = Load::default();
        }
    }
}
