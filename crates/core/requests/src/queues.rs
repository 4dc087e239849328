//! Estimating waits from what the kernel shows of its queues.

use std::time::Duration;

/// A sample shows how long a request has waited so far, and counts about half of those that end up
/// late. So when samples are pooled, one at this share of the target counts too.
pub const CLOSE_WAIT: f64 = 0.85;

/// How much of the earlier timings counts towards the wait for each place in an accept queue.
const FADE: f64 = 0.9;
/// Ages are coarse, so the first few places that are timed count for less.
const LEAST_PLACES: f64 = 4.0;
/// Earlier timings count for no more than this many times the latest, so a stall is soon forgotten.
const MAX_RATIO: f64 = 4.0;

/// A backlog of this much at two looks in a row is a queue, and not two passing replies.
const STANDING_BYTES: u32 = 16 << 10;
/// The most times that one reply is believed to wait in a link's queue.
const MAX_PASSES: u32 = 8;

/// Learns how long each place in one accept queue takes.
///
/// The queue's length is cheap to read and the age of its head is not. The length alone says little,
/// since one waiting connection may mean microseconds or seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct AcceptQueue {
    /// Fading sums of the head's age in seconds, and of the queue's length.
    ages: f64,
    places: f64,
}

impl AcceptQueue {
    /// Takes the `age` of the head, known to within `resolution`, of a queue of this `length`.
    pub fn time(&mut self, age: Duration, length: u32, resolution: Duration) {
        let at_most = MAX_RATIO * (age + resolution).as_secs_f64() / f64::from(length.max(1));
        self.ages = self.ages.min(at_most * self.places) * FADE + age.as_secs_f64();
        self.places = self.places * FADE + f64::from(length);
    }

    /// The wait of a request that arrives now: for those in the queue, and for the one being served.
    pub fn wait(self, length: u32) -> Duration {
        let ahead = if length == 0 { 0.0 } else { f64::from(length) + 1.0 };
        Duration::from_secs_f64(self.ages * ahead / self.places.max(LEAST_PLACES))
    }
}

/// The wait for a CPU near the tail, from the total of `waits` waits.
///
/// The longest of `n` exponential waits is about `1 + ln n` times their mean. The factor is capped
/// because real waits are seldom independent.
pub fn run_queue_wait(total: Duration, waits: u64) -> Duration {
    let waits = waits.max(1) as f64;
    total.mul_f64((1.0 + waits.ln()).min(3.0) / waits)
}

/// What a standing queue for the link, of length `link_wait`, costs a service. `oldest` is the age
/// of the request behind its oldest reply that has not left, if there is one.
///
/// A handshake, a small congestion window or pacing sends a reply through the queue several times,
/// which only its age shows. A stream's age means nothing, so the queue bounds what is believed.
pub fn reply_wait(link_wait: Duration, oldest: Option<Duration>) -> Duration {
    oldest.map_or(Duration::ZERO, |age| age.clamp(link_wait, link_wait * MAX_PASSES))
}

/// Follows the queue in front of one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkQueue {
    /// The bytes that waited, and the bytes sent so far, at the last look.
    last: Option<(u32, u64)>,
    /// The most bytes a second that the link has lately been seen to send.
    speed: f64,
    /// Whether it has been seen at full speed.
    saturated: bool,
}

impl LinkQueue {
    /// The wait of a packet that joins `backlog` bytes now.
    pub fn wait(&mut self, elapsed: Duration, backlog: u32, sent: u64) -> Duration {
        let Some((before, sent_before)) = self.last.replace((backlog, sent)) else {
            return Duration::ZERO;
        };
        let rate = sent.saturating_sub(sent_before) as f64 / elapsed.as_secs_f64().max(1e-3);
        // A link whose queue lasts is flat out, which shows its speed. Until then a backlog says nothing.
        let standing = backlog.min(before) >= STANDING_BYTES;
        self.speed = rate.max(self.speed * if standing { 0.9 } else { 1.0 });
        self.saturated |= standing;
        let counted = if self.saturated { backlog } else { 0 };
        Duration::from_secs_f64(f64::from(counted) / self.speed.max(1e3))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn an_accept_queue_is_timed_by_the_place_and_forgets_a_stall() {
        let mut queue = AcceptQueue::default();
        (0..10).for_each(|_| queue.time(15 * MS, 3, 4 * MS));
        assert_eq!(
            (queue.wait(0), queue.wait(9).as_secs_f64().mul_add(1e3, 0.5) as u32),
            (Duration::ZERO, 50)
        );
        queue.time(30_000 * MS, 1, 4 * MS);
        assert!(queue.wait(1) > 1000 * MS);
        queue.time(Duration::ZERO, 0, 4 * MS);
        assert!(queue.wait(1) < 40 * MS);
    }

    #[test]
    fn a_link_queue_counts_once_it_has_shown_the_speed() {
        let mut link = LinkQueue::default();
        let waits =
            [(0, 0), (500_000, 1), (500_000, 5_000_001), (0, 5_000_002), (250_000, 5_000_003)];
        let waits = waits.map(|(backlog, sent)| link.wait(100 * MS, backlog, sent).as_millis());
        assert_eq!(waits, [0, 0, 10, 0, 5]);
        let ages = [None, Some(MS), Some(30 * MS), Some(9000 * MS)];
        assert_eq!(ages.map(|age| reply_wait(10 * MS, age).as_millis()), [0, 10, 30, 80]);
    }
}
