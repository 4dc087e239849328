//! Waits on this host before the kernel takes a packet, and so before a request's clock starts.
//!
//! The kernel shows for how long its receiving threads waited for a CPU, and not for whose packets. So
//! each wait adds to the greatest duration of every request that came from another machine just then.

use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

use tailbound_model::Mono;

use crate::Exchange;

/// A thread that has waited takes in its backlog within this long.
const BACKLOG: Duration = Duration::from_millis(20);

/// The moments at which a packet may have been taken after each wait, and its length. Oldest first.
#[derive(Debug, Default)]
pub(super) struct Receiving {
    waits: VecDeque<(RangeInclusive<Mono>, Duration)>,
    followed: Mono,
}

impl Receiving {
    /// Takes the `wait` since the last call. It matters to requests that take no longer than `limit`.
    pub fn follow(&mut self, now: Mono, wait: Duration, limit: Duration) {
        let from = std::mem::replace(&mut self.followed, now);
        while self.waits.pop_front_if(|(when, _)| *when.end() + limit < from - limit).is_some() {}
        self.waits.extend((!wait.is_zero()).then_some((from - BACKLOG..=now + BACKLOG, wait)));
    }

    pub fn widen(&self, exchange: &mut Exchange) {
        let first = self.waits.partition_point(|(when, _)| *when.end() < exchange.opened);
        let waits = self.waits.range(first..).take_while(|it| it.0.contains(&exchange.opened));
        let wait = waits.map(|(_, wait)| *wait).max().filter(|_| !exchange.is_local);
        exchange.before = wait.unwrap_or_default();
    }
}
