//! Keeps one host from filling the queues that it shares with a thousand others.

use std::time::Duration;

use tailbound_model::Mono;

/// The time that each unit of weight is charged: 5,000 a second, which is 250 times the usual.
const COST: Duration = Duration::from_micros(200);
/// How far ahead a host may spend, which covers the backlog of a minute's outage.
const BURST: Duration = Duration::from_secs(1);

/// One host's allowance.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    paid_until: Mono,
}

impl Pace {
    /// Charges for a message's weight, and says how long to wait before reading the host's next.
    pub fn charge(&mut self, now: Mono, weight: usize) -> Duration {
        let weight = u32::try_from(weight).unwrap_or(u32::MAX);
        self.paid_until = self.paid_until.max(now) + COST * weight;
        self.paid_until.since(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_held_to_the_rate_and_a_quiet_host_never_waits() {
        let (mut pace, mut now) = (Pace::default(), Mono(0));
        for _ in 0..55_000 {
            now = now + pace.charge(now, 1);
        }
        assert_eq!(now.since(Mono(0)), Duration::from_secs(10));
        now = now + BURST;
        assert!((0..1000).all(|_| pace.charge(now, 1).is_zero()));
    }
}
