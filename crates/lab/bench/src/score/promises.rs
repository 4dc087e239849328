//! Whether a service's promise held, over all blocks and runs together.

use std::{iter::Sum, mem};

use tailbound_model::Quantile;

use super::void;
use crate::record::{Gathered, Second};

/// Seconds are pooled until a window has this many requests.
const WINDOW_REQUESTS: u64 = 1000;
const ALLOWED_EXTRA_BAD_SHARE: f64 = 0.01;
/// After a fault, a promise holds again from the first of this many good seconds in a row.
const SETTLED_SECONDS: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Windows {
    pub count: u64,
    pub bad: u64,
    pub requests: u64,
    pub late: u64,
}

impl Windows {
    /// Those that are judged. `slack` is a place among the slacks.
    pub fn of(runs: &[&Gathered], service: usize, slack: usize) -> Self {
        let served = runs.iter().flat_map(|run| run.served(service));
        served.map(|it| Self::pool(it.seconds.iter().filter(|it| !void::lagged(it)), slack)).sum()
    }

    /// The same, with the seconds in which the client lagged.
    pub fn of_all_seconds(runs: &[&Gathered], service: usize, slack: usize) -> Self {
        let served = runs.iter().flat_map(|run| run.served(service));
        served.map(|it| Self::pool(it.seconds.iter(), slack)).sum()
    }

    /// Requests left over at the end, too few for a window, join the last one.
    fn pool<'a>(seconds: impl Iterator<Item = &'a Second>, slack: usize) -> Self {
        let (mut pools, mut pool) = (Vec::<(u64, u64)>::new(), (0, 0));
        for second in seconds {
            pool = (pool.0 + second.count, pool.1 + second.late[slack]);
            if pool.0 >= WINDOW_REQUESTS {
                pools.push(mem::take(&mut pool));
            }
        }
        let last = pools.pop().unwrap_or_default();
        pools.push((last.0 + pool.0, last.1 + pool.1));
        let window = |(requests, late)| {
            let bad = Quantile::P99.is_over(late, requests).into();
            Self { count: 1, bad, requests, late }
        };
        pools.into_iter().map(window).sum()
    }

    pub fn bad_share(&self) -> f64 {
        self.bad as f64 / self.count.max(1) as f64
    }

    pub fn holds(&self, alone: &Self) -> bool {
        self.requests > 0
            && self.bad_share() - alone.bad_share() <= ALLOWED_EXTRA_BAD_SHARE + f64::EPSILON
            && !Quantile::P99.is_over(self.late, self.requests)
    }
}

impl Sum for Windows {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            count: a.count + b.count,
            bad: a.bad + b.bad,
            requests: a.requests + b.requests,
            late: a.late + b.late,
        })
    }
}

/// How many of the seconds that follow a fault pass before the promise holds again, if it does.
pub(super) fn recovery(seconds: &[Second], slack: usize) -> Option<usize> {
    let is_good =
        |it: &Second| void::lagged(it) || !Quantile::P99.is_over(it.late[slack], it.count);
    seconds.windows(SETTLED_SECONDS).position(|run| run.iter().all(is_good))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 400 seconds of 500 requests, of which these seconds have `late` ones.
    fn seconds(bad: &[usize], late: u64) -> Vec<Second> {
        let mut seconds = vec![Second { count: 500, late: vec![0], ..Second::default() }; 400];
        bad.iter().for_each(|&at| seconds[at].late = vec![late]);
        seconds
    }

    #[test]
    fn a_promise_may_have_one_point_more_bad_windows_and_must_meet_its_quantile() {
        let windows = |bad, late| Windows::pool(seconds(bad, late).iter(), 0);
        let alone = windows(&[0], 11);
        assert_eq!((alone.count, alone.bad, windows(&[0], 10).bad), (200, 1, 0));
        assert!(windows(&[0, 2, 4], 11).holds(&alone));
        assert!(!windows(&[0, 2, 4, 6], 11).holds(&alone));
        assert!(!Windows::default().holds(&alone));
        let swamped = windows(&[0, 1, 2, 3, 4], 500);
        assert!(swamped.bad == 3 && !swamped.holds(&alone));
    }

    #[test]
    fn a_quiet_service_is_pooled_to_a_thousand_requests() {
        let mut seconds = vec![Second { count: 40, late: vec![0], ..Second::default() }; 60];
        (seconds[3].late[0], seconds[59].late[0]) = (5, 20);
        let pooled = Windows { count: 2, bad: 1, requests: 2400, late: 25 };
        assert_eq!(Windows::pool(seconds.iter(), 0), pooled);
    }

    #[test]
    fn a_short_lull_is_no_recovery() {
        assert_eq!(recovery(&seconds(&[], 0), 0), Some(0));
        assert_eq!(recovery(&seconds(&[0, 1, 5, 20], 50), 0), Some(6));
        assert_eq!(recovery(&seconds(&Vec::from_iter(0..397), 50), 0), None);
    }
}
