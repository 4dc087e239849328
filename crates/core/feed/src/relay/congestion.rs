//! Keeps the queues above a relay short, by limiting the sketches that its hosts send.
//!
//! Hosts keep their sketches in any case, and one that waits there can still be merged later. One that
//! waits in a queue delays digests, and once it is dropped must be sent again.

use std::{mem, time::Duration};

use tailbound_model::Mono;

/// How often a relay probes each channel.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How often it sets the limit. Hosts close their windows together, so any less would see only bursts.
pub const LIMIT_INTERVAL: Duration = Duration::from_secs(1);

/// A probe is prompt if it takes no more than this over the link's own round trip.
const PROMPT: Duration = Duration::from_millis(300);
/// A queue that has let no probe through promptly for this long is not emptying between bursts.
const STANDING: Duration = Duration::from_millis(1500);
/// The link's own round trip is the least of the last one or two such periods, as in LEDBAT.
const BASE_PERIOD: Duration = Duration::from_secs(30);

/// The limit is lifted at what a host would send without one, and begins again from the lowest.
const HIGHEST: f32 = 64.0;
const LOWEST: f32 = 0.25;
/// It doubles up to this, or to most of what was too much, and then grows slowly.
const SAFE: f32 = 2.0;
const SHARE_OF_TOO_MUCH: f32 = 0.7;
const SLOW_GROWTH: f32 = 1.2;
/// A limit at which a backlog shrinks slowly.
const TRICKLE: f32 = 1.25;
/// An overload that a backlog brought on costs only the backlog, for so many intervals. Putting off the
/// present would add to it.
const PRESENT_SPARED: u32 = 3;
/// So many hosts that attach in one interval have probably been cut off, and each brings a backlog.
const CROWD: u32 = 64;

/// Whether one channel to one parent has a standing queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lag {
    /// The least round trip in the last period and in this one, and when this one began.
    base: Option<([Duration; 2], Mono)>,
    prompt: Mono,
}

impl Lag {
    /// A probe that was queued at `sent` has come back.
    pub fn handle_echo(&mut self, now: Mono, sent: Mono) {
        let trip = now.since(sent);
        let ([last, this], began) = self.base.get_or_insert(([trip; 2], now));
        if now.since(*began) >= BASE_PERIOD {
            (*last, *this, *began) = (*this, trip, now);
        }
        *this = trip.min(*this);
        if trip <= *last.min(this) + PROMPT {
            self.prompt = now;
        }
    }

    /// The parent is heard again after a silence, in which it was sent no probes.
    pub fn handle_resumed(&mut self, now: Mono) {
        self.prompt = now;
    }

    /// Whether it has one now.
    pub fn is_standing(&self, now: Mono) -> bool {
        self.base.is_some() && now.since(self.prompt) > STANDING
    }
}

/// Sets [`crate::Load::limit`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Limiter {
    pub limit: Option<f32>,
    /// What each host sent as the last overload began.
    too_much: f32,
    was_overloaded: bool,
    /// For how many more intervals the present is spared.
    spared: u32,
    /// The hosts that attached in this interval.
    attached: u32,
}

impl Limiter {
    pub fn handle_attached(&mut self) {
        self.attached += 1;
        if self.attached == CROWD {
            self.limit = Some(self.limit.map_or(SAFE, |limit| limit.min(SAFE)));
        }
    }

    /// A server that a backlog leaves behind would hear digests late too.
    pub fn slow_backlog(&mut self) {
        self.limit = self.limit.map(|limit| limit.min(TRICKLE));
    }

    /// Takes the deltas that were `sent` for each host.
    pub fn handle_interval(&mut self, sent: f32, is_overloaded: bool) {
        let is_crowded = mem::take(&mut self.attached) >= CROWD;
        if is_overloaded && !self.was_overloaded {
            self.too_much = sent;
            let was_catching_up = sent > TRICKLE && self.limit.is_some_and(|limit| limit > 1.0);
            self.spared = if was_catching_up { PRESENT_SPARED } else { 0 };
        }
        self.was_overloaded = is_overloaded;
        let safe = SAFE.max(self.too_much * SHARE_OF_TOO_MUCH);
        self.limit = match self.limit {
            _ if is_overloaded && self.spared > 0 => {
                self.spared -= 1;
                Some(1.0)
            }
            limit if is_overloaded => Some(limit.map_or(sent, |limit| limit.min(sent)) / 2.0),
            Some(limit) if limit < safe => Some((limit * 2.0).clamp(LOWEST, safe)),
            limit if is_crowded => limit,
            limit => limit.map(|limit| limit * SLOW_GROWTH).filter(|limit| *limit < HIGHEST),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_stands_only_if_it_never_empties_and_a_longer_route_is_soon_learned() {
        let standing = |trip_millis: fn(u32) -> u64| {
            let mut lag = Lag::default();
            let probe = |number: &u32| {
                let now = Mono(0) + Duration::from_secs(100) + PROBE_INTERVAL * *number;
                lag.handle_echo(now, now - Duration::from_millis(trip_millis(*number)));
                lag.is_standing(now)
            };
            Vec::from_iter((0..400).filter(probe))
        };
        assert!(standing(|_| 2000).is_empty());
        assert!(standing(|number| [1, 900, 650, 400][number as usize % 4]).is_empty());
        assert_eq!(standing(|number| if number < 10 { 1 } else { 900 }), Vec::from_iter(16..240));
    }

    #[test]
    fn too_much_backlog_costs_the_present_nothing_unless_the_overload_lasts() {
        let mut limiter = Limiter { limit: Some(3.0), ..Limiter::default() };
        let limits = [3.0, 1.0, 1.0, 1.0].map(|sent| {
            limiter.handle_interval(sent, true);
            limiter.limit.unwrap()
        });
        assert_eq!(limits, [1.0, 1.0, 1.0, 0.5]);
    }

    #[test]
    fn hosts_send_about_what_the_servers_can_take_and_catch_up_when_that_rises() {
        let (mut limiter, mut kept, mut queued) = (Limiter::default(), 0.0f32, 0.0f32);
        for second in 0..150 {
            let capacity = if second < 60 { 0.3 } else { 3.0 };
            let sent = (kept + 1.0).min(limiter.limit.unwrap_or(HIGHEST));
            (kept, queued) = (kept + 1.0 - sent, (queued + sent - capacity).max(0.0));
            limiter.handle_interval(sent, queued / capacity > PROMPT.as_secs_f32());
            assert!(queued / capacity < 3.5, "{queued} are queued in second {second}");
            assert!(second < 120 || kept == 0.0, "{kept} are kept in second {second}");
        }
        assert_eq!(limiter.limit, None);
    }
}
