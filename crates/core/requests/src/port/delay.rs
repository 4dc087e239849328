//! How much longer than usual a client's packet took to come, by the client's clock in TCP's timestamps.

use std::time::Duration;

use tailbound_model::Mono;

/// A clock is believed to count milliseconds once it has kept time for this long.
const PROOF: Duration = Duration::from_millis(100);
/// How far it may be off in milliseconds, and by one part in so many of the time that has passed.
const ROUNDING: i64 = 2;
const DRIFT: i64 = 1000;
/// One that seems further behind than this many milliseconds is another clock.
const LONGEST: i64 = 10_000;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Delay {
    /// When a packet came that was not held up, and what the clock said in it.
    prompt: Option<(Mono, u32)>,
    is_believed: bool,
    /// That of the latest packet, in milliseconds.
    pub latest: u16,
}

impl Delay {
    pub fn follow(&mut self, at: Mono, clock: u32) {
        let (then, earlier) = *self.prompt.get_or_insert((at, clock));
        let elapsed = at.since(then).as_millis() as i64;
        let behind = elapsed - i64::from(clock.wrapping_sub(earlier).cast_signed());
        let slack = ROUNDING + elapsed / DRIFT;
        let keeps_time = behind.abs() <= slack && at.since(then) >= PROOF;
        let is_another = behind.abs() > LONGEST;
        self.is_believed = !is_another && (self.is_believed || keeps_time);
        if behind < 0 || keeps_time || is_another {
            self.prompt = Some((at, clock));
        }
        self.latest = if self.is_believed && behind > slack { behind as u16 } else { 0 };
    }
}
