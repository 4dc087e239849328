//! Adding up the records, and judging the promise by them. It does no I/O and reads no clock.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{Mono, Promise, Quantile};
use tailbound_requests::{Limits, Records, RouteBook};
use tailbound_sketch::{Bounds, Gap, Recorder, Routes, Seen, Summary};

use crate::{Period, Route, Tail, Verdict};

/// The seconds behind the live figures. Every record of a second has come by the time that it is older.
const RECENT: u64 = 5;
const RECENT_ROUTES: Duration = Duration::from_secs(60);

/// One second, or many.
#[derive(Clone, Debug, Default)]
struct Stretch {
    requests: Summary,
    unknown: u64,
    /// Its seconds that had requests, and that lost packets.
    busy: u64,
    unmeasured: u64,
    /// In core-seconds.
    service_cpu: f64,
    spare_cpu: f64,
}

impl Stretch {
    fn add_second(&mut self, second: &Self) {
        self.requests.merge(&second.requests);
        self.unknown += second.unknown;
        self.busy += u64::from(!second.requests.is_empty());
        self.unmeasured += second.unmeasured;
        self.service_cpu += second.service_cpu;
        self.spare_cpu += if second.requests.is_breach() { 0.0 } else { second.spare_cpu };
    }
}

/// How the traffic compares with the promised rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Load {
    pub peak: u64,
    pub seconds_over: u64,
    pub missed_over: u64,
}

impl Load {
    fn add_second(&mut self, requests: &Summary, promised: u64) {
        self.peak = self.peak.max(requests.count());
        if requests.count() > promised {
            self.seconds_over += 1;
            self.missed_over += requests.missed();
        }
    }
}

pub(crate) struct Tally {
    promise: Promise,
    began: Mono,
    /// By their numbers since it began.
    seconds: BTreeMap<u64, Stretch>,
    /// Those before.
    past: (Stretch, Load),
    whole_since: Mono,
    /// The requests that wait, and are late already.
    overdue: u64,
    /// Those that wait, and may be late or have been left.
    pub unsure: u64,
    book: RouteBook,
    routes: Routes,
}

impl Tally {
    pub fn new(promise: Promise, began: Mono) -> Self {
        let (seconds, past, routes) = Default::default();
        let book = RouteBook::new(began);
        Self {
            promise,
            began,
            seconds,
            past,
            whole_since: began,
            overdue: 0,
            unsure: 0,
            book,
            routes,
        }
    }

    fn second_of(&self, at: Mono) -> u64 {
        at.since(self.began).as_secs()
    }

    /// Takes one tick's `records`, and how many requests are `overdue` by now.
    pub fn add(&mut self, now: Mono, records: &Records, overdue: u64) {
        self.overdue = overdue;
        for piece in &records.at_port {
            self.seconds.entry(piece.second).or_default().requests.merge(&piece.spans);
        }
        for (&second, it) in &records.unknown {
            self.seconds.entry(second).or_default().unknown += it.unread + it.unsure + it.unseen;
        }
        if !records.routes.0.is_empty() {
            self.book.add(now, &records.routes);
            self.routes.merge(&records.routes);
            self.routes.bound();
        }
        let first = self.second_of(now).saturating_sub(RECENT + 1);
        for (_, second) in self.seconds.extract_if(..first, |_, _| true) {
            self.past.0.add_second(&second);
            self.past.1.add_second(&second.requests, self.promise.rate);
        }
    }

    /// Packets may have been lost at any time from the tick `before` until `whole_since`.
    pub fn add_gap(&mut self, before: Mono, whole_since: Mono) {
        if whole_since > self.whole_since {
            self.whole_since = whole_since;
            for second in self.second_of(before.min(whole_since))..=self.second_of(whole_since) {
                self.seconds.entry(second).or_default().unmeasured = 1;
            }
        }
    }

    /// Takes the core-seconds, up to `at`, that the service used and that it left to others.
    pub fn add_cpu(&mut self, at: Mono, service: f64, spare: f64) {
        let second = self.seconds.entry(self.second_of(at)).or_default();
        (second.service_cpu, second.spare_cpu) =
            (second.service_cpu + service, second.spare_cpu + spare);
    }

    /// The latest whole seconds before `end`.
    pub fn recent(&self, end: Mono) -> Period {
        let (end, mut sum) = (self.second_of(end), Stretch::default());
        let seconds = end.saturating_sub(RECENT)..end;
        self.seconds.range(seconds).for_each(|(_, second)| sum.add_second(second));
        self.judge(sum, end.min(RECENT) as f64)
    }

    pub fn total(&self, now: Mono) -> (Period, Load) {
        let (mut sum, mut load) = self.past.clone();
        for second in self.seconds.values() {
            sum.add_second(second);
            load.add_second(&second.requests, self.promise.rate);
        }
        (self.judge(sum, now.since(self.began).as_secs_f64()), load)
    }

    pub fn recent_routes(&self, now: Mono) -> Vec<Route> {
        ranked(&self.book.read(now, RECENT_ROUTES).0)
    }

    pub fn all_routes(&self) -> Vec<Route> {
        ranked(&self.routes)
    }

    fn judge(&self, mut sum: Stretch, seconds: f64) -> Period {
        // A service that hangs ends no request, and has missed all the same.
        let targets = &self.promise.targets;
        let (Limits { tightest, loosest }, mut waiting) =
            (Limits::of(targets), Recorder::new(targets));
        let is_over = |target| (target <= tightest).then_some(true);
        (0..self.overdue).for_each(|_| waiting.record_by(tightest, false, is_over));
        sum.requests.merge(&waiting.take());
        sum.unknown += self.unsure;
        let requests = &sum.requests;
        let seen = Seen {
            requests,
            unread: sum.unknown + if loosest > tightest { self.overdue } else { 0 },
            failed_answers: 0,
            disputed: &[],
            busy_seconds: sum.busy,
            gaps: &[Gap { seconds: (sum.unmeasured as f64).min(seconds.ceil()), peak: 0 }],
        };
        let tail = |&target: &tailbound_model::Target| Tail {
            quantile: target.quantile.share(),
            target_ms: millis(target.latency),
            latency_ms: requests.quantile(target.quantile).map(millis),
            late: requests.tally(target).map_or(0, |it| it.over),
        };
        let each_second = |amount: f64| if seconds > 0.0 { amount / seconds } else { 0.0 };
        Period {
            seconds,
            verdict: match Bounds::of(seen, None, false).and_then(|bounds| bounds.kept()) {
                Some(true) => Verdict::Kept,
                Some(false) => Verdict::Missed,
                None => Verdict::Unknown,
            },
            requests: requests.count(),
            rate: each_second(requests.count() as f64),
            failed: requests.errors(),
            missed: requests.missed(),
            waiting: self.overdue,
            unknown: sum.unknown,
            unmeasured_seconds: sum.unmeasured,
            tails: targets.iter().map(tail).collect(),
            service_cores: each_second(sum.service_cpu),
            room_cores: each_second(sum.spare_cpu),
        }
    }
}

fn millis(time: Duration) -> f64 {
    time.as_nanos() as f64 / 1e6
}

fn ranked(routes: &Routes) -> Vec<Route> {
    let figures = routes.0.iter().filter_map(|(name, it)| {
        Some(Route {
            route: name.clone(),
            requests: it.summary.count(),
            failed: it.summary.errors(),
            missed: it.summary.missed(),
            p50_ms: millis(it.summary.quantile(Quantile::P50)?),
            p99_ms: millis(it.summary.quantile(Quantile::P99)?),
        })
    });
    let mut all = Vec::from_iter(figures);
    all.sort_by(|a, b| b.missed.cmp(&a.missed).then(b.p99_ms.total_cmp(&a.p99_ms)));
    all
}

#[cfg(test)]
mod tests {
    use tailbound_model::Target;
    use tailbound_requests::{Piece, Unknown};

    use super::*;

    const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(10) };

    fn at(second: u64) -> Mono {
        Mono(1) + Duration::from_secs(second)
    }

    /// Each second has so many good requests, late ones and unread ones.
    fn tally(seconds: &[(u64, u64, u64)]) -> Tally {
        let mut tally = Tally::new(Promise { targets: vec![TARGET], rate: 100 }, at(0));
        for (second, &(good, late, unread)) in (0..).zip(seconds) {
            let mut recorder = Recorder::new(&[TARGET]);
            (0..good + unread).for_each(|_| recorder.record(TARGET.latency, false));
            (0..late).for_each(|_| recorder.record(2 * TARGET.latency, false));
            let records = Records {
                at_port: vec![Piece { second, at: at(second), spans: recorder.take() }],
                unknown: [(second, Unknown { unread, ..Unknown::default() })].into(),
                ..Records::default()
            };
            tally.add(at(second + 1), &records, 0);
            tally.add_cpu(at(second), 0.5, 1.5);
        }
        tally
    }

    #[test]
    fn a_promise_is_kept_only_if_what_was_not_seen_could_not_have_broken_it() {
        let verdict = |tally: Tally| tally.total(at(20)).0.verdict;
        assert_eq!(verdict(tally(&[(99, 1, 0); 20])), Verdict::Kept);
        assert_eq!(verdict(tally(&[(98, 2, 0); 20])), Verdict::Missed);
        assert_eq!(verdict(tally(&[(98, 1, 1); 20])), Verdict::Unknown);
        assert_eq!(verdict(tally(&[(0, 0, 0); 20])), Verdict::Unknown);
        let mut lossy = tally(&[(100, 0, 0); 20]);
        lossy.add_gap(at(19), at(19));
        assert_eq!(verdict(lossy), Verdict::Unknown);
        let mut hung = tally(&[(10, 0, 0); 20]);
        hung.add(at(20), &Records::default(), 3);
        assert_eq!(verdict(hung), Verdict::Missed);
    }

    #[test]
    fn old_seconds_leave_the_live_figures_and_stay_in_the_total() {
        let tally = tally(&[[(100, 50, 0); 10], [(80, 0, 0); 10]].concat());
        let (recent, (total, load)) = (tally.recent(at(20)), tally.total(at(20)));
        assert_eq!((recent.verdict, recent.rate, recent.room_cores), (Verdict::Kept, 80.0, 1.5));
        assert_eq!((total.requests, total.missed, total.room_cores), (2300, 500, 0.75));
        assert_eq!(load, Load { peak: 150, seconds_over: 10, missed_over: 500 });
    }
}
