//! Requests that count for nothing, as their clients left in time, and whose spans may still come.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use super::pairing::Timed;
use crate::Exchange;

/// A handler may run on, and its span then wait for an export, for this long.
const MEMORY: Duration = Duration::from_secs(60);
const MAX_LEAVERS: usize = 4096;
/// So many are tried for one span.
const TRIED: usize = 48;
/// A reply that was sent although its client had gone may leave this long after its span has ended.
const SENDING: Duration = Duration::from_millis(5);

/// Nearly in order of their ends.
#[derive(Debug, Default)]
pub(super) struct Leavers(VecDeque<Exchange>);

impl Leavers {
    /// Takes an exchange that does not count. If that is for its path, no span that counts will fit it.
    pub fn add(&mut self, now: Mono, exchange: Exchange) {
        while self.0.pop_front_if(|it| now.since(it.answered) > MEMORY).is_some() {}
        self.0.drain(..self.0.len().saturating_sub(MAX_LEAVERS));
        self.0.push_back(exchange);
    }

    /// Whether `span` began during one of them and ran to its end or beyond. Each has one span.
    pub fn claim(&mut self, span: &Timed) -> bool {
        let first = self.0.partition_point(|it| it.answered < span.start);
        let fits = |it: &Exchange| {
            let is_alike = match (it.path, span.span.path) {
                (0, _) | (_, 0) => it.bytes == 0,
                (own, other) => own == other,
            };
            is_alike && span.may_follow(it.opened) && it.answered <= span.end + SENDING
        };
        let place = self.0.range(first..).take(TRIED).position(fits);
        place.and_then(|place| self.0.remove(first + place)).is_some()
    }
}
