//! When a node may dial a parent again.
//!
//! A dial that reaches a parent's port costs that parent a handshake, so the pause after each such
//! dial doubles. One that is refused or lost costs nobody anything, and is soon followed by the next.

use std::time::Duration;

use tailbound_model::Mono;

/// A dial has this long before the next begins beside it. It must cover the handshakes of all of a
/// dead relay's hosts, or each dials every relay and makes it worse.
const HEAD_START: Duration = Duration::from_millis(600);
/// The longest pause is then 5 to 7 s, with its jitter.
const MAX_DOUBLINGS: u32 = 3;
pub(crate) const LONGEST_PAUSE: Duration = HEAD_START.saturating_mul((3 << MAX_DOUBLINGS) / 2);
/// The pause after a refusal is this part of the time since the first, so it adds little to an outage.
const OUTAGE_DIVISOR: u32 = 8;
const AFTER_REFUSAL: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(700)];
/// A parent has at least this long to accept the node and send a pulse.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);

/// One node's dials. It outlasts each parent, so that moving between slow relays does not reset it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    /// When the first of the recent dials began, and how many of them reached a port.
    first: Mono,
    reached: u32,
    last: Dial,
}

#[derive(Clone, Copy, Debug, Default)]
struct Dial {
    began: Mono,
    jitter: f64,
    has_reached: bool,
    is_over: bool,
}

fn pause(reached: u32) -> Duration {
    HEAD_START * (1 << reached.saturating_sub(1).min(MAX_DOUBLINGS))
}

impl Backoff {
    /// When the next dial may begin.
    pub fn due(&self) -> Mono {
        let Dial { began, jitter, has_reached, is_over } = self.last;
        let [shortest, longest] = AFTER_REFUSAL;
        let wait = match (has_reached, is_over) {
            (false, false) => HEAD_START,
            (false, true) => (began.since(self.first) / OUTAGE_DIVISOR).clamp(shortest, longest),
            (true, false) => pause(self.reached),
            (true, true) if self.reached == 1 => Duration::ZERO,
            (true, true) => pause(self.reached - 1),
        };
        began + wait.mul_f64(jitter)
    }

    /// A dial begins, and `now` names it. `random` is from 0 to 1. Returns how long the dial may
    /// take, which is until the next at least: a node with no parent is then always waiting at one.
    pub fn handle_dial(&mut self, now: Mono, random: f64) -> Duration {
        if now > self.due() + 2 * pause(self.reached) {
            (self.first, self.reached) = (now, 0);
        }
        self.last = Dial { began: now, jitter: 1.0 + random / 2.0, ..Dial::default() };
        DIAL_TIMEOUT.max(pause(self.reached + 1).mul_f64(self.last.jitter))
    }

    /// A parent's machine has accepted that dial's connection.
    pub fn handle_reached(&mut self, dial: Mono) {
        self.reached = self.reached.saturating_add(1);
        self.last.has_reached |= self.last.began == dial;
    }

    /// That dial has had an answer, or has failed.
    pub fn handle_over(&mut self, dial: Mono) {
        self.last.is_over |= self.last.began == dial;
    }

    /// The node's connection has broken. It may dial at once, unless that `dial` was only just answered.
    pub fn handle_broken(&mut self, now: Mono, dial: Mono) {
        if now.since(dial) > 2 * HEAD_START {
            self.last.jitter = 0.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Mono = Mono(100_000_000_000);

    /// The times of a minute's dials, each of which ends as `outcome` says.
    fn dials(random: f64, outcome: impl Fn(&mut Backoff, Mono)) -> Vec<Duration> {
        let mut backoff = Backoff::default();
        let dial = || {
            let now = backoff.due().max(START);
            let limit = backoff.handle_dial(now, random);
            outcome(&mut backoff, now);
            assert!(backoff.due() <= now + limit);
            now.since(START)
        };
        std::iter::repeat_with(dial).take_while(|at| at.as_secs() < 60).take(1000).collect()
    }

    #[test]
    fn parents_that_are_slow_or_hang_up_are_dialled_ever_more_rarely() {
        let hangs_up = |backoff: &mut Backoff, dial| {
            backoff.handle_reached(dial);
            backoff.handle_over(dial);
            backoff.handle_broken(dial, dial);
        };
        for times in [dials(0.0, Backoff::handle_reached), dials(0.0, hangs_up)] {
            assert!(times[1] <= HEAD_START && (12..=16).contains(&times.len()), "{times:?}");
        }
        assert!(dials(1.0, hangs_up).len() < dials(0.0, hangs_up).len());
    }

    #[test]
    #[should_panic = "FRE-3"]
    fn moves_that_were_answered_at_once_do_not_slow_the_next_search() {
        let mut backoff = Backoff::default();
        let dials = [0, 1200, 2000, 4100, 9000].map(|ms| START + Duration::from_millis(ms));
        for dial in dials {
            assert!(backoff.due() <= dial);
            backoff.handle_dial(dial, 0.0);
            backoff.handle_reached(dial);
            backoff.handle_over(dial);
        }
        assert!(backoff.due() <= dials[4] + 2 * HEAD_START, "FRE-3");
    }

    #[test]
    fn ten_dead_relays_are_passed_within_half_a_second() {
        let times = dials(1.0, Backoff::handle_over);
        assert!(times[10] < Duration::from_millis(500) && times.len() < 100, "{times:?}");
    }
}
