//! The bundles that a server has lately received, so that a new leader counts what the last one had not sealed.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use tailbound_model::Mono;

/// Longer than an election. Hosts resend whatever no leader has counted by then.
const KEPT: Duration = Duration::from_secs(30);

/// Encoded bundles in the order of their arrival, each with a number. The oldest make way.
#[derive(Debug)]
pub struct Inbox {
    bundles: VecDeque<(Mono, Bytes)>,
    first: u64,
    bytes: usize,
    max_bytes: usize,
}

impl Inbox {
    /// One that holds up to `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        Self { bundles: VecDeque::new(), first: 0, bytes: 0, max_bytes }
    }

    /// Takes an encoded bundle.
    pub fn push(&mut self, now: Mono, bundle: Bytes) {
        self.bytes += bundle.len();
        self.bundles.push_back((now, bundle));
        while let Some((_, oldest)) = self
            .bundles
            .pop_front_if(|(at, _)| self.bytes > self.max_bytes || now.since(*at) > KEPT)
        {
            (self.first, self.bytes) = (self.first + 1, self.bytes - oldest.len());
        }
    }

    /// The bytes of the bundles that it has from `number` on.
    pub fn bytes_from(&self, number: u64) -> usize {
        self.bundles
            .iter()
            .skip(number.saturating_sub(self.first) as usize)
            .map(|it| it.1.len())
            .sum()
    }

    /// The first bundle that it has from `number` on, and the number after that one's.
    pub fn next(&self, now: Mono, number: u64) -> Option<(Bytes, u64)> {
        let fresh = self.bundles.partition_point(|(at, _)| now.since(*at) > KEPT);
        let at = fresh.max(number.saturating_sub(self.first) as usize);
        Some((self.bundles.get(at)?.1.clone(), self.first + at as u64 + 1))
    }
}
