//! Noticing that a full virtual machine is being stopped by its hypervisor.
//!
//! One that is held to a CPU quota runs out of it when every core is busy, idle priority or not.
//! Requests that arrive meanwhile are not even stamped until it resumes, so no latency shows it.
//! Other tenants stop it too, however idle it is. So stalls are counted by how full it was, and
//! cores are left idle only while that makes them much rarer.

use std::time::Duration;

use tailbound_model::{Mono, WINDOW};

use crate::{TICK, Unused};

/// The shares of the cores that best-effort work may leave idle.
const HEADROOM: [f64; 3] = [0.0, 0.125, 0.2];
/// A machine that is this idle by itself shows what the most headroom would do.
const ROOMY: f64 = 0.3;
/// The seconds with one headroom over which its stalls are counted.
const COUNTED_OVER: f64 = 60.0;
/// It takes two stalls that have not faded, and more than this many a second.
const ENOUGH: f64 = 1.5;
const AFFORDABLE: f64 = 0.025;
/// How many times rarer more headroom must make them. Against a quota it is over ten.
const GAIN: f64 = 3.0;
/// Seconds over which counts fade, so that less headroom is tried again after ten minutes or so.
const FADE: f64 = 2000.0;

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    stalls: f64,
    seconds: f64,
}

impl Count {
    fn fade(&mut self, share: f64) {
        *self = Self { stalls: self.stalls * (1.0 - share), seconds: self.seconds * (1.0 - share) };
    }

    /// Whether these stalls are too many, and clearly more frequent than those in `roomier`.
    fn is_worse_than(self, roomier: Self) -> bool {
        // Some of each count is chance.
        let rate = (self.stalls - 1.0) / self.seconds;
        self.stalls > ENOUGH
            && rate > AFFORDABLE
            && rate * roomier.seconds >= GAIN * (roomier.stalls - 0.5)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Steal {
    /// For each headroom, the stalls that were long enough to break a window.
    counts: [Count; 3],
    /// The share of the last tick's unstolen time that was idle.
    idle: f64,
    /// The last stall that was long enough to make a request late, and the last that was counted.
    stalled: Option<Mono>,
    counted: Option<Mono>,
    observed: Mono,
}

impl Steal {
    /// Takes a tick of a host on which a task's usual request ends `slack` before its target.
    pub fn observe(&mut self, now: Mono, unused: Unused, slack: Duration) {
        let seconds = TICK.as_secs_f64();
        let elapsed = now.since(std::mem::replace(&mut self.observed, now)).as_secs_f64();
        self.counts.iter_mut().for_each(|count| count.fade((elapsed / FADE).min(1.0)));
        // A quota that runs out in this tick may have been spent in the one before.
        let idle = unused.idle / (unused.cores - unused.stolen).max(f64::MIN_POSITIVE);
        let idle = idle.min(std::mem::replace(&mut self.idle, idle));
        let level = if idle > ROOMY { HEADROOM.len() - 1 } else { self.level() };
        let count = &mut self.counts[level];
        count.fade(seconds / COUNTED_OVER);
        count.seconds += seconds;

        // A window breaks if a hundredth of its requests wait for longer than the slack. The kernel
        // counts stolen time in steps of that length.
        let (stall, step) =
            (TICK.mul_f64((unused.stolen / unused.cores).clamp(0.0, 1.0)), WINDOW / 100);
        if stall >= slack.max(step) {
            self.stalled = Some(now);
        }
        if stall >= slack + step && self.counted.is_none_or(|at| now.since(at) >= WINDOW / 2) {
            (count.stalls, self.counted) = (count.stalls + 1.0, Some(now));
        }
    }

    fn level(&self) -> usize {
        let better = |best: usize, next: usize| {
            if self.counts[best].is_worse_than(self.counts[next]) { next } else { best }
        };
        (1..HEADROOM.len()).fold(0, better)
    }

    /// The share of the cores to leave idle.
    pub fn headroom(&self, now: Mono) -> Option<f64> {
        let level = self.level();
        // A task with no requests is not observed, and needs none.
        (level > 0 && now.since(self.observed).as_secs_f64() < COUNTED_OVER)
            .then(|| HEADROOM[level])
    }

    /// Whether the machine was stopped during these requests, or just before.
    pub fn explains(&self, (first, _): (Mono, Mono)) -> bool {
        self.stalled.is_some_and(|at| at + TICK >= first)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    /// The mean headroom and the stalls a minute over ten hours, with a slack of 20 ms. `rates` are the
    /// stalls a minute with each headroom.
    fn run(millis: f64, rates: [f64; 3]) -> (f64, f64) {
        let (mut steal, mut random) = (Steal::default(), SmallRng::seed_from_u64(1));
        let (mut now, mut kept, mut stalls) = (Mono(0), 0.0, 0.0);
        for _ in 0..360_000 {
            now = now + TICK;
            let headroom = steal.headroom(now).unwrap_or(0.0);
            let level = HEADROOM.iter().position(|&it| it == headroom).unwrap();
            let stalled = f64::from(random.random_bool(rates[level] / 600.0));
            let (idle, stolen) =
                (headroom * (2.0 - stalled * millis / 50.0), stalled * millis / 50.0);
            steal.observe(now, Unused { cores: 2.0, idle, stolen }, Duration::from_millis(20));
            (kept, stalls) = (kept + headroom, stalls + stalled);
        }
        (kept / 360_000.0, stalls / 600.0)
    }

    #[test]
    fn it_keeps_the_least_headroom_that_ends_the_stalls() {
        let (kept, stalls) = run(40.0, [27.0, 0.1, 0.0]);
        assert!(kept < 0.15 && stalls < 0.3, "{kept} {stalls}");
        let (kept, stalls) = run(40.0, [60.0, 10.0, 0.1]);
        assert!(kept > 0.18 && stalls < 0.6, "{kept} {stalls}");
    }

    #[test]
    fn it_keeps_none_for_stalls_that_break_no_window() {
        assert_eq!(run(20.0, [86.0, 5.0, 2.0]).0, 0.0);
    }

    #[test]
    fn it_keeps_little_for_stalls_that_come_anyway() {
        for rate in [0.5, 2.0, 6.0, 30.0] {
            let (kept, _) = run(40.0, [rate; 3]);
            assert!(kept < 0.02, "{rate} {kept}");
        }
    }
}
