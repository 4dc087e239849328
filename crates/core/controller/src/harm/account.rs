//! What batch work has cost one task's promise, in the bad windows that the promise is judged by.
//!
//! Seconds are pooled until they hold enough requests to show a p99, as a client pools them. Trouble
//! that went on with all batch work stopped is the service's own. So is as much of the rest as the
//! service is seen to have when it is alone.

use std::{collections::VecDeque, ops::RangeInclusive};

use tailbound_sketch::Summary;

use crate::windows::Windows;

/// The share of a promise's windows that batch work may break.
const ALLOWANCE: f64 = 0.01;
/// The least requests in a pooled window.
const POOL: f32 = 1000.0;
/// The seconds over which bad windows are counted, and for which the service's own are remembered.
const HORIZON: i64 = 600;
const KEPT: i64 = 3 * HORIZON;
/// Its own rate is taken over the latest so many windows without some work, and at least so many seconds.
const OWN_WINDOWS: f64 = 300.0;
const OWN_SECONDS: f64 = 20.0;
/// Windows that break within this many seconds are one incident.
const INCIDENT: i64 = 4;
/// Late records are taken for this many seconds.
const LATE: i64 = 6;

/// Which batch work ran in a second, or just before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ran {
    #[default]
    Nothing,
    /// Only what nothing is held against.
    Others,
    Suspects,
}

#[derive(Clone, Copy, Debug, Default)]
struct Second {
    number: i64,
    requests: f32,
    /// Its misses, as the number of requests among which they would be allowed.
    missed: f32,
    /// Whether a pooled window ends with it.
    closes: bool,
    ran: Ran,
    /// Whether a freeze in it did not help.
    excused: bool,
    /// Whether it is part of trouble that went on without batch work, and what ran when that began.
    own: bool,
    began: Ran,
}

impl Second {
    fn read(&mut self, spans: &Summary) {
        let tallies = spans.tallies().iter();
        let missed = tallies.map(|it| it.missed as f64 / (1.0 - it.target.quantile.share()));
        (self.requests, self.missed) = (spans.count() as f32, missed.fold(0.0, f64::max) as f32);
    }

    fn is_over(&self) -> bool {
        self.missed > self.requests
    }
}

/// What some batch work has cost within the horizon, in pooled windows.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Balance {
    /// The bad ones that all batch work may cost.
    pub allowed: f64,
    /// Those that broke while it ran, beyond what breaks without it.
    pub spent: f64,
    /// The incidents in which they broke, beyond those that chance explains, and its seconds of work for each.
    pub incidents: f64,
    pub gap: f64,
    /// The second that last broke one.
    pub hit: Option<i64>,
}

#[derive(Debug, Default)]
pub(super) struct Account {
    seconds: VecDeque<Second>,
    /// The requests of the window that is being filled.
    pooled: f32,
    /// Whether a freeze has failed to help since the last second was entered.
    pub excused: bool,
}

impl Account {
    /// Enters the latest judged second, and says whether that is new.
    pub fn enter(&mut self, windows: &Windows, ran: Ran) -> bool {
        let number = windows.latest();
        if self.seconds.back().is_some_and(|last| last.number == number) {
            return false;
        }
        while self.seconds.pop_front_if(|it| number - it.number >= KEPT).is_some() {}
        let excused = std::mem::take(&mut self.excused);
        self.seconds.push_back(Second { number, ran, excused, ..Second::default() });
        for second in self.seconds.iter_mut().rev().take_while(|it| number - it.number < LATE) {
            let before = second.requests;
            windows.get(number - second.number).into_iter().for_each(|it| second.read(&it.spans));
            self.pooled += second.requests - before;
        }
        if let Some(last) = self.seconds.back_mut().filter(|_| self.pooled >= POOL) {
            (last.closes, self.pooled) = (true, 0.0);
        }
        let goes_on =
            |first: &Second, next: &Second| first.is_over() && (next.is_over() || next.excused);
        for episode in self.seconds.make_contiguous().chunk_by_mut(goes_on) {
            let own = episode.iter().any(|it| it.ran == Ran::Nothing || it.excused);
            let began = episode[0].ran;
            episode.iter_mut().for_each(|it| (it.own, it.began) = (own, began));
        }
        true
    }

    /// Takes note of a new suspect, which may have been among any work so far.
    pub fn suspect_all(&mut self) {
        for second in self.seconds.iter_mut().filter(|it| it.ran == Ran::Others) {
            second.ran = Ran::Suspects;
        }
    }

    /// The balance of the seconds in which `work` ran, against those in which less did. Few of those say
    /// little, so the service is granted `benefit` standard deviations more bad windows than it had there.
    pub fn balance(&mut self, work: RangeInclusive<Ran>, benefit: f64) -> Balance {
        let seconds = &*self.seconds.make_contiguous();
        let latest = seconds.last().map_or(0, |it| it.number);
        let is_charged = |it: &Second| work.contains(&it.ran) && !it.own;
        // Trouble that was under way when work was stopped was picked for being trouble.
        let is_without = |it: &Second| it.ran.max(it.began) < *work.start();
        let (mut own, mut without, mut with, mut all, mut lasted) = (0.0, 0.0, 0.0, 0.0, 1);
        let (mut hits, mut running) = (Vec::new(), 0);
        for pool in seconds.split_inclusive(|it| it.closes).rev().map(Pool::new) {
            if without < OWN_WINDOWS {
                without += pool.share(is_without);
                own += f64::from(pool.broken_at(is_without).is_some());
            }
            let age = latest - pool.seconds[0].number;
            if age < HORIZON {
                (all, lasted) = (all + pool.share(|_| true), age + 1);
                with += pool.share(is_charged);
                running += pool.seconds.iter().filter(|it| is_charged(it)).count();
                hits.extend(pool.broken_at(is_charged));
            }
        }
        let own_rate = (own + benefit * f64::sqrt(own))
            / f64::max(without, OWN_SECONDS * all / lasted as f64).max(1.0);
        let expected = own_rate * with;
        let spent = (hits.len() as f64 - expected).max(0.0);
        hits.dedup_by(|earlier, later| *later - *earlier < INCIDENT);
        Balance {
            allowed: ALLOWANCE * all * HORIZON as f64 / lasted as f64,
            spent,
            incidents: hits.len() as f64 - expected - benefit * expected.sqrt(),
            gap: running as f64 / hits.len().max(1) as f64,
            hit: hits.first().copied(),
        }
    }
}

/// The seconds of one pooled window, and its requests once it is full.
struct Pool<'a> {
    seconds: &'a [Second],
    size: f32,
}

impl<'a> Pool<'a> {
    fn new(seconds: &'a [Second]) -> Self {
        Self { seconds, size: seconds.iter().map(|it| it.requests).sum::<f32>().max(POOL) }
    }

    fn share(&self, counts: impl Fn(&Second) -> bool) -> f64 {
        let requests = self.seconds.iter().filter(|it| counts(it)).map(|it| it.requests);
        f64::from(requests.sum::<f32>() / self.size)
    }

    /// The second at which the misses of those that count became too many.
    fn broken_at(&self, counts: impl Fn(&Second) -> bool) -> Option<i64> {
        let mut missed = 0.0;
        self.seconds.iter().filter(|it| counts(it)).find_map(|it| {
            missed += it.missed;
            (missed.round() > self.size).then_some(it.number)
        })
    }
}
