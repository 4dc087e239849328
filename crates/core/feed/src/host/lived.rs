//! The fleet seconds that a host has closed, so that it vouches for none of them a second time.
//!
//! After a step back of the servers' clocks, one date holds the requests of two different seconds. A host's
//! word for the second of them would make up for another host's hole in the first.

use std::{collections::VecDeque, ops::Range};

/// Each step of fleet time, and each long pause, begins a new stretch.
const STRETCHES_KEPT: usize = 256;
/// A second is vouched for within about two minutes of its close, or never.
const REPEATS_KEPT: usize = 256;
/// An agent that follows another does not know what that one closed, and takes it to be this much.
const PREDECESSOR_SECONDS: u64 = 600;

#[derive(Debug, Default)]
pub(super) struct Lived {
    stretches: VecDeque<Range<u64>>,
    /// The latest seconds that were closed again.
    repeated: VecDeque<u64>,
}

impl Lived {
    /// An earlier agent ran on this machine, and this one's `first` second follows from that one's time.
    pub fn follow_another(&mut self, first: u64) {
        self.stretches.push_back(first.saturating_sub(PREDECESSOR_SECONDS)..first);
    }

    pub fn close(&mut self, second: u64) {
        if self.stretches.iter().any(|stretch| stretch.contains(&second)) {
            self.repeated.push_back(second);
        } else if let Some(last) = self.stretches.back_mut().filter(|last| last.end == second) {
            last.end = second.saturating_add(1);
        } else {
            self.stretches.push_back(second..second.saturating_add(1));
        }
        self.stretches.drain(..self.stretches.len().saturating_sub(STRETCHES_KEPT));
        self.repeated.drain(..self.repeated.len().saturating_sub(REPEATS_KEPT));
    }

    pub fn is_repeated(&self, second: u64) -> bool {
        self.repeated.contains(&second)
    }
}
