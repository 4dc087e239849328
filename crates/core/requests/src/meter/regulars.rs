//! Telling a pool's requests from those of a passing client, at a task that has no promise.
//!
//! Such a task is judged only for the sake of services that wait for it. A report or a dump that is
//! slow by nature says nothing of how they fare.

use crate::Exchange;

/// The share is taken over about this many requests.
const MEMORY: f32 = 256.0;

/// The share of a task's requests that come on regular connections.
#[derive(Debug, Default)]
pub(super) struct Regulars(f32);

impl Regulars {
    pub fn add(&mut self, exchange: &Exchange) {
        self.0 += (f32::from(exchange.regular) - self.0) / MEMORY;
    }

    /// Where most clients connect for each request, no request is set aside.
    pub fn set_aside(&self, exchange: &Exchange) -> bool {
        !exchange.regular && self.0 > 0.5
    }
}

#[test]
fn a_passing_client_is_set_aside_only_where_pools_send_most_requests() {
    let beside = |pooled_in_ten| {
        let mut regulars = Regulars::default();
        let exchange = |regular| Exchange { regular, ..Exchange::default() };
        (0..2000).for_each(|number| regulars.add(&exchange(number % 10 < pooled_in_ten)));
        [true, false].map(|regular| regulars.set_aside(&exchange(regular)))
    };
    assert_eq!([beside(9), beside(2)], [[false, true], [false, false]]);
}
