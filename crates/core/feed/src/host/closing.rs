//! Whether a gateway that is told to stop still had clients, whom it then refuses.

use std::collections::BTreeSet;

use tailbound_model::{Mono, WINDOW};

/// Its clients' pauses are taken from so many of its latest seconds with requests.
const BUSY_SECONDS: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Closing {
    /// The middles of those seconds.
    busy: BTreeSet<Mono>,
    at: Option<Mono>,
    /// When it last came out of a stall, in which its clients may have waited unseen.
    stalled: Option<Mono>,
}

impl Closing {
    /// Requests ended in the second with this `middle`. Those that were open when it closed do not count.
    pub fn handle_requests(&mut self, middle: Mono) {
        // Each job's windows are dated a little apart.
        let is_new = self.busy.range(middle - WINDOW / 2..middle + WINDOW / 2).next().is_none();
        if is_new && self.at.is_none_or(|at| middle - WINDOW / 2 <= at) {
            self.busy.insert(middle);
        }
        if self.busy.len() > BUSY_SECONDS {
            self.busy.pop_first();
        }
    }

    pub fn handle_stalled(&mut self, from: Mono, until: Mono) {
        if self.at.is_none_or(|at| from <= at) {
            self.stalled = Some(until);
        }
    }

    pub fn handle_closed(&mut self, now: Mono) {
        self.at.get_or_insert(now);
    }

    pub fn at(&self) -> Option<Mono> {
        self.at
    }

    /// Whether it closed after no request had come for twice as long as they had lately paused. Its requests have
    /// been reported `through` some time, or else all of them have.
    pub fn was_left(&self, through: Option<Mono>) -> bool {
        let Some(at) = self.at.filter(|at| through.is_none_or(|it| it >= *at)) else {
            return false;
        };
        let pauses = self.busy.iter().zip(self.busy.iter().skip(1)).map(|(a, b)| b.since(*a));
        let longest = pauses.max().unwrap_or(WINDOW);
        self.busy.last().copied().max(self.stalled).is_none_or(|last| at.since(last) >= 2 * longest)
    }
}

#[test]
fn a_gateway_was_left_if_its_clients_have_stayed_away_for_longer_than_they_used_to() {
    let at = |tenths: u64| Mono(tenths * 100_000_000);
    let was_left = |busy: &[u64], closed, through: Option<u64>| {
        let mut closing = Closing::default();
        closing.handle_closed(at(closed));
        busy.iter().for_each(|second| closing.handle_requests(at(second * 10 + 5)));
        closing.was_left(through.map(at))
    };
    assert_eq!([128, 140, 150].map(|it| was_left(&[10, 11, 12], it, None)), [false, false, true]);
    assert_eq!([750, 1400].map(|it| was_left(&[10, 40, 70], it, None)), [false, true]);
    assert!(was_left(&[], 150, None) && was_left(&[10, 11, 19], 150, Some(200)));
    assert!(!was_left(&[10, 11], 155, Some(150)), "its last second may have had requests");
}

#[test]
fn seconds_in_which_a_gateway_stood_still_do_not_show_that_its_clients_left() {
    let at = |seconds: u64| Mono(seconds * 1_000_000_000);
    let was_left = |closed| {
        let mut closing = Closing::default();
        (10..13).for_each(|second| closing.handle_requests(at(second)));
        closing.handle_stalled(at(13), at(17));
        closing.handle_closed(at(closed));
        closing.was_left(None)
    };
    assert_eq!([17, 20].map(was_left), [false, true]);
}
