//! Notices that a load test's requests have begun to queue.
//!
//! Live requests wait in the same queue if it is a dependency's, so such a step must end well before
//! the target is missed. Single slow answers are no queue, since later requests pass them.

use std::{collections::VecDeque, time::Duration};

/// So many requests in a row must be slow.
const RUN: usize = 4;

/// Follows the requests of one sender.
#[derive(Debug)]
pub struct QueueWatch {
    slow: Duration,
    /// When each request was due that has not been answered quickly, nor passed by one that was.
    unanswered: VecDeque<Duration>,
}

impl QueueWatch {
    /// For requests that count as slow after this time.
    pub fn new(slow: Duration) -> Self {
        Self { slow, unanswered: VecDeque::new() }
    }

    /// Takes in a request that was `due` then.
    pub fn handle_sent(&mut self, due: Duration) {
        self.unanswered.push_back(due);
    }

    /// Takes in a good answer to it.
    pub fn handle_answer(&mut self, now: Duration, due: Duration) {
        if now.saturating_sub(due) <= self.slow {
            self.unanswered.drain(..self.unanswered.partition_point(|it| *it <= due));
        }
    }

    /// Whether a queue stands.
    pub fn is_queueing(&self, now: Duration) -> bool {
        self.unanswered.get(RUN - 1).is_some_and(|due| now.saturating_sub(*due) > self.slow)
    }
}
