//! What a host's router has counted, until the host's next delta takes it.
//!
//! A router counts as one task of each job that it calls, under the number [`called`] gives. So a router
//! that is silent lowers the coverage of the callers' windows, as a silent replica does that of its job's.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailbound_model::{JobId, Millicores, Mono};
use tailbound_routing::RouterReport;
use tailbound_sketch::Summary;

use super::closing::Closing;
use crate::{FleetTime, JobWindow, called};

/// How many seconds wait for a router that is behind. Older ones stay uncovered.
const MAX_UNVOUCHED: usize = 60;
/// What a router kept through its agent's absence goes up in deltas of this many windows.
const WINDOWS_PER_DELTA: usize = 512;
/// Beyond this the oldest go, whose seconds are uncovered.
const MAX_WINDOWS: usize = 16 * WINDOWS_PER_DELTA;
/// A worker reports every second. One that skips a second has stalled, and requests have waited untimed.
const STALL: Duration = Duration::from_millis(1500);
/// The router's CPU is averaged over about this long.
const CPU_AVERAGED: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Calls {
    /// By the latest report. They are still expected when the router has died.
    jobs: Vec<JobId>,
    /// How far each worker that is connected has reported, and its CPU time. There are several during an upgrade.
    workers: BTreeMap<u64, (Mono, Duration)>,
    /// The cores that they used, as of when.
    cores: (f64, Mono),
    /// When a worker last came or went, and so when requests may last have gone uncounted.
    whole_from: Mono,
    /// Each with the requests that were refused, the failed answers, and the unknown requests.
    windows: VecDeque<(Mono, JobId, Summary, [u64; 3])>,
    /// The seconds that are closed, with the jobs that they listed.
    unvouched: VecDeque<(u64, Vec<JobId>)>,
    /// Only a gateway has this.
    closing: Option<Closing>,
}

impl Calls {
    pub fn of_gateway() -> Self {
        Self { closing: Some(Closing::default()), ..Self::default() }
    }

    /// The gateway takes no more clients.
    pub fn handle_closed(&mut self, now: Mono) {
        self.closing.iter_mut().for_each(|it| it.handle_closed(now));
    }

    /// When a gateway closed, unless its clients had left it. Nobody counts those that it refuses.
    pub fn refuses_from(&self) -> Option<Mono> {
        self.closing.as_ref().and_then(Closing::at).filter(|_| !self.is_leaving())
    }

    /// Whether it is a gateway that has closed after its clients had left it.
    pub fn is_leaving(&self) -> bool {
        let through = self.workers.values().map(|it| it.0).min();
        self.closing.as_ref().is_some_and(|it| it.was_left(through))
    }

    pub fn handle_report(&mut self, now: Mono, worker: u64, report: RouterReport) {
        let busy = report.windows.iter().map(|it| it.0).chain(report.refused.iter().map(|it| it.0));
        self.closing.iter_mut().for_each(|it| busy.clone().for_each(|at| it.handle_requests(at)));
        match self.workers.insert(worker, (report.through, report.cpu_time)) {
            // A gateway's one worker has counted since it began to serve.
            None if self.closing.is_some() && self.whole_from == Mono(0) => {}
            None => self.whole_from = now,
            Some((through, before)) => {
                if report.through.since(through) > STALL {
                    self.whole_from = now;
                    self.closing.iter_mut().for_each(|it| it.handle_stalled(through, now));
                }
                let used = report.cpu_time.saturating_sub(before);
                self.cores = (self.cores(now) + used.div_duration_f64(CPU_AVERAGED), now);
            }
        }
        self.jobs = report.jobs;
        self.jobs.sort_unstable();
        self.jobs.dedup();
        // They stay with their window, so that neither is counted without the other.
        let mut failed_answers = BTreeMap::<_, u64>::new();
        for (at, job, count) in report.failed_answers {
            let sum = failed_answers.entry((at, job)).or_default();
            *sum = sum.saturating_add(count);
        }
        self.windows.extend(report.windows.into_iter().map(|(at, job, all)| {
            (at, job, all, [0, failed_answers.remove(&(at, job)).unwrap_or(0), 0])
        }));
        let refused = report.refused.into_iter().map(|(at, job, count)| (at, job, [count, 0, 0]));
        let unknown = report.unknown.into_iter().map(|(at, job, count)| (at, job, [0, 0, count]));
        let others = refused.chain(unknown);
        self.windows.extend(others.map(|(at, job, counts)| (at, job, Summary::default(), counts)));
        if let excess @ 1.. = self.windows.len().saturating_sub(MAX_WINDOWS) {
            self.windows.drain(..excess);
            self.whole_from = now;
        }
    }

    /// For a proxy that may be off the network. If no request has come either, its clients may have failed unseen.
    pub fn doubt_if_idle(&mut self, now: Mono, report: &RouterReport) {
        if report.windows.is_empty() {
            self.whole_from = now;
        }
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    fn cores(&self, now: Mono) -> f64 {
        self.cores.0 * (1.0 - now.since(self.cores.1).div_duration_f64(CPU_AVERAGED)).max(0.0)
    }

    /// In whole tenths of a core, so that a router that is all but idle takes no room.
    pub fn cpu(&self, now: Mono) -> Millicores {
        Millicores((self.cores(now) * 10.0) as u32 * 100)
    }

    pub fn handle_gone(&mut self, now: Mono, worker: u64) {
        self.workers.remove(&worker);
        self.whole_from = now;
        if self.is_leaving() {
            self.jobs.clear();
        }
    }

    /// The windows for a delta that closes a second, or for the last delta of an agent.
    pub fn take(&mut self, time: FleetTime, closed: Option<u64>) -> Vec<JobWindow> {
        let empty = |job: &JobId, second| JobWindow::empty(called(*job), second);
        let mut taken = Vec::new();
        let count = self.windows.len().min(WINDOWS_PER_DELTA + self.jobs.len());
        for (middle, job, requests, [refused, failed_answers, unknown]) in
            self.windows.drain(..count)
        {
            let series = &mut taken.push_mut(empty(&job, time.second(middle))).series;
            series.add_both(&requests);
            series.add_refused(refused);
            series.add_failed_answers(failed_answers);
            series.add_unread(unknown);
            // No target judges a TCP connection, but one that failed may have had a request to carry.
            let judged = requests.tallies().iter().map(|it| it.missed).min();
            series.add_unread(judged.map_or(0, |missed| requests.errors().saturating_sub(missed)));
        }
        let through =
            self.workers.values().map(|it| &it.0).min().filter(|_| self.windows.is_empty());
        let is_reported = |second: u64| through.is_some_and(|it| time.nearest_second(*it) > second);
        let closed_at = self.refuses_from();
        let is_whole = |second| {
            is_reported(second)
                && time.start_of(second) >= self.whole_from
                && closed_at.is_none_or(|at| time.start_of(second + 1) <= at)
        };
        for (second, jobs) in self.unvouched.iter().filter(|(second, _)| is_whole(*second)) {
            let kept = jobs.iter().filter(|job| self.jobs.binary_search(job).is_ok());
            taken.extend(kept.map(|job| JobWindow { measured: 1.0, ..empty(job, *second) }));
        }
        if let Some(second) = closed.filter(|_| !self.jobs.is_empty()) {
            let (tasks, measured) = (1, is_whole(second).into());
            taken.extend(self.jobs.iter().map(|it| JobWindow {
                tasks,
                measured,
                ..empty(it, second)
            }));
            self.unvouched.push_back((second, self.jobs.clone()));
        }
        self.unvouched.retain(|(second, _)| !is_reported(*second));
        self.unvouched.drain(..self.unvouched.len().saturating_sub(MAX_UNVOUCHED));
        taken
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::{Quantile, Target, UnixMillis};
    use tailbound_sketch::Recorder;

    use super::*;

    fn at(second: u64) -> Mono {
        Mono(second * 1_000_000_000)
    }

    /// A worker reports one request in the second that has just ended.
    fn report(calls: &mut Calls, worker: u64, second: u64) {
        let mut one = Recorder::default();
        one.record(Duration::from_millis(1), false);
        let (jobs, through) = (vec![JobId(1)], at(second + 1));
        let windows = vec![(through - Duration::from_millis(500), JobId(1), one.summary())];
        let report = RouterReport { through, jobs, windows, ..RouterReport::default() };
        calls.handle_report(through, worker, report);
    }

    /// The seconds of the requests that the close of `second` takes, and those that it vouches for.
    fn close(calls: &mut Calls, second: u64) -> [Vec<u64>; 2] {
        let taken = calls.take(FleetTime::at(Mono(0), UnixMillis(0)), Some(second));
        assert_eq!(taken.iter().map(|it| it.tasks).sum::<u32>(), 1);
        let wanted: [fn(&&JobWindow) -> bool; 2] =
            [|it| !it.series.is_empty(), |it| it.measured > 0.0];
        wanted.map(|wanted| taken.iter().filter(wanted).map(|it| it.second).collect())
    }

    #[test]
    fn the_routers_cpu_is_that_of_all_its_workers_and_fades_when_they_have_gone() {
        let mut calls = Calls::default();
        for (second, worker) in (100..160).flat_map(|second| [(second, 1), (second, 2)]) {
            let cpu_time = Duration::from_millis(second * 380);
            calls.handle_report(
                at(second),
                worker,
                RouterReport { cpu_time, ..Default::default() },
            );
        }
        assert_eq!([calls.cpu(at(159)), calls.cpu(at(170))], [Millicores(700), Millicores(0)]);
    }

    #[test]
    fn the_seconds_in_which_a_worker_stalled_are_not_covered() {
        let calls = &mut Calls::default();
        (9..=10).for_each(|second| report(calls, 1, second));
        assert_eq!([10, 11, 12].map(|it| close(calls, it)[1].len()), [1, 0, 0]);
        report(calls, 1, 13);
        assert_eq!(close(calls, 13), [vec![13], vec![]]);
        report(calls, 1, 14);
        assert_eq!(close(calls, 14), [[14], [14]]);
    }

    #[test]
    fn a_failed_connection_may_have_missed_while_its_job_has_a_promise() {
        let target = Target { quantile: Quantile::P99, latency: Duration::from_secs(1) };
        let unread = |targets: &[Target], is_over| {
            let (mut calls, mut failed) = (Calls::default(), Recorder::new(targets));
            failed.record_by(Duration::ZERO, true, |_| is_over);
            let windows = vec![(at(1), JobId(1), failed.summary())];
            calls.handle_report(at(2), 1, RouterReport { windows, ..RouterReport::default() });
            calls.take(FleetTime::at(Mono(0), UnixMillis(0)), None)[0].series.unread()
        };
        assert_eq!([unread(&[target], None), unread(&[target], Some(false))], [1, 0]);
        assert_eq!(unread(&[], None), 0);
    }

    #[test]
    fn failed_answers_go_up_with_their_window_or_not_at_all() {
        let (mut calls, mut recorder) = (Calls::default(), Recorder::default());
        recorder.record_many(Duration::ZERO, true, 9);
        let windows = vec![(at(1), JobId(1), recorder.summary())];
        let failed_answers = vec![(at(0), JobId(1), 2), (at(1), JobId(1), 7)];
        calls.handle_report(
            at(2),
            1,
            RouterReport { windows, failed_answers, ..RouterReport::default() },
        );
        let taken = calls.take(FleetTime::at(Mono(0), UnixMillis(0)), None);
        let counts =
            taken.iter().map(|it| (it.series.requests().errors(), it.series.failed_answers()));
        assert_eq!(Vec::from_iter(counts), [(9, 7)]);
    }

    #[test]
    fn refused_requests_go_up_apart_from_the_others() {
        let (mut calls, refused) = (Calls::default(), vec![(at(1), JobId(1), 7)]);
        calls.handle_report(at(2), 1, RouterReport { refused, ..RouterReport::default() });
        let series = &calls.take(FleetTime::at(Mono(0), UnixMillis(0)), None)[0].series;
        assert_eq!((series.refused(), series.requests().count(), series.is_empty()), (7, 0, false));
    }

    #[test]
    fn a_proxy_that_may_be_off_the_network_vouches_only_for_seconds_with_requests() {
        for (requests, vouched) in [(0, vec![]), (1, vec![11])] {
            let calls = &mut Calls::default();
            report(calls, 1, 10);
            close(calls, 10);
            let windows = vec![(at(11), JobId(1), Summary::default()); requests];
            let report = RouterReport {
                through: at(12),
                jobs: vec![JobId(1)],
                windows,
                ..Default::default()
            };
            calls.doubt_if_idle(at(12), &report);
            calls.handle_report(at(12), 1, report);
            assert_eq!(close(calls, 11)[1], vouched);
        }
    }

    #[test]
    fn a_second_is_covered_once_every_worker_has_reported_it_and_none_was_lost() {
        let calls = &mut Calls::default();
        report(calls, 1, 10);
        assert_eq!(close(calls, 10), [vec![10], vec![]]);
        report(calls, 1, 11);
        assert_eq!(close(calls, 11), [[11], [11]]);
        assert_eq!(close(calls, 12), [[0; 0]; 2]);
        report(calls, 1, 12);
        assert_eq!(close(calls, 13), [[12], [12]]);

        [1, 2].into_iter().for_each(|worker| report(calls, worker, 13));
        report(calls, 2, 14);
        assert_eq!(close(calls, 14), [vec![13, 13, 14], vec![]]);
        calls.handle_gone(at(15), 1);
        report(calls, 2, 15);
        assert_eq!(close(calls, 15), [[15], [15]]);
    }
}
