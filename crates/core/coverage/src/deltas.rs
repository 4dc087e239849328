//! Merging a host's records per job and window, for the trip up the hierarchy.
//!
//! Records go up as soon as their window closes. A task's coverage of that window goes up only once
//! it has evidently given them all, which may be a few closes later.

use std::collections::BTreeMap;

use tailbound_feed::JobWindow;
use tailbound_model::{JobId, Mono, TaskId};
use tailbound_requests::{Records, Unknown};
use tailbound_sketch::{Series, Source};

use crate::{
    Flow,
    exporter::{Exporter, Pending},
};

/// A task that turns out to be timed at its ports was so for this many seconds before that showed.
const HINDSIGHT: u64 = 30;
/// A task's first span vouches for this many seconds of silence before it, and counts are kept as long.
const FIRST_SPAN: u64 = 120;
/// Records that are dated further ahead of a close are from before a step back of fleet time.
const MAX_AHEAD: u64 = 70;

/// Requests of one job and fleet second that are in no delta yet.
pub type Open = (JobId, u64, Series);

/// The windows that a task of `job` adds to with these `records`.
pub fn open_windows(job: JobId, records: &Records) -> Vec<Open> {
    let mut deltas = Deltas::default();
    deltas.add_series(job, records);
    deltas.unsent.into_values().map(|it| (it.job, it.second, it.series)).collect()
}

/// What shows that all of a task's requests have been counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Its ports.
    Port,
    /// Its exporter's having sent every span.
    Spans,
    /// The same, but its ports may have requests that nobody sees, so only once it has sent a span.
    SpansIfAny,
    /// Nothing.
    Neither,
}

/// A committed task, as a window closes.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    /// The task.
    pub task: TaskId,
    /// Its job.
    pub job: JobId,
    /// What its count of requests rests on.
    pub basis: Basis,
    /// Before this fleet second, its ports have missed requests or it has changed sources.
    pub since: u64,
    /// The first fleet second of which records may still be held back.
    pub settled: u64,
    /// The share of its requests that its sampler records.
    pub share: f32,
    /// How its spans are arriving.
    pub flow: Flow,
    /// How many requests' spans its SDK holds before it drops any.
    pub queue: u64,
}

#[derive(Debug, Default)]
struct Task {
    exporter: Exporter,
    /// Seconds that can be vouched for once they have settled, by its exporter and by its ports.
    exported: Vec<Pending>,
    watched: Vec<(u64, JobId)>,
    /// The latest seconds that rested on its spans, and that its exporter has not vouched for.
    unproven: Vec<(u64, JobId)>,
    /// For each recent second, all its requests, and those whose times or outcomes are unknown.
    counts: BTreeMap<u64, (u64, u64)>,
}

impl Task {
    fn doubt_before(&mut self, since: u64) {
        self.watched.retain(|it| it.0 >= since);
        self.exported.iter_mut().for_each(|one| one.by_spans &= one.second >= since);
    }

    /// The share of a second's requests that are not unknown.
    fn known(&self, second: u64) -> f32 {
        match self.counts.get(&second) {
            Some(&(all, unknown @ 1..)) => all.saturating_sub(unknown) as f32 / all as f32,
            _ => 1.0,
        }
    }
}

/// Holds records until their window closes, so that each is sent exactly once.
#[derive(Debug, Default)]
pub(crate) struct Deltas {
    unsent: BTreeMap<(u64, JobId), JobWindow>,
    tasks: BTreeMap<TaskId, Task>,
    /// Each ended task's job, and the second before which some of its requests went unseen.
    gaps: Vec<(JobId, u64)>,
    closed: u64,
}

impl Deltas {
    /// Adds records of a task of `job`.
    pub fn add(&mut self, now: Mono, task: TaskId, job: JobId, records: &Records) {
        for piece in records.by_span.iter().chain(&records.other_spans) {
            let exporter = &mut self.tasks.entry(task).or_default().exporter;
            exporter.hear(piece.second, piece.spans.count(), now.since(piece.at), self.closed);
        }
        self.add_series(job, records);
        let counted = records.at_port.iter().chain(&records.by_span);
        let counted = counted.map(|piece| (piece.second, piece.spans.count(), 0));
        let unknown =
            records.unknown.iter().map(|(&at, it)| (at, it.unseen, it.unseen + it.unsure));
        for (second, counted, unknown) in counted.chain(unknown) {
            let counts = self.tasks.entry(task).or_default().counts.entry(second).or_default();
            *counts = (counts.0 + counted, counts.1 + unknown);
        }
    }

    fn add_series(&mut self, job: JobId, records: &Records) {
        for piece in &records.by_span {
            self.window(piece.second, job).series.add_both(&piece.spans);
        }
        for piece in &records.other_spans {
            self.window(piece.second, job).series.add_spans(&piece.spans);
        }
        for piece in &records.at_port {
            self.window(piece.second, job).series.add_requests(&piece.spans, Source::Port);
        }
        for (&second, Unknown { unread, unsure, unseen }) in &records.unknown {
            self.window(second, job).series.add_unread(unread + unsure + unseen);
        }
    }

    /// The records that no close has taken.
    pub fn open(&self) -> Vec<Open> {
        self.unsent.values().map(|it| (it.job, it.second, it.series.clone())).collect()
    }

    /// Adds records that another agent had not sent.
    pub fn reopen(&mut self, open: &[Open]) {
        open.iter()
            .for_each(|(job, second, series)| self.window(*second, *job).series.merge(series));
    }

    /// The task has a new process, whose spans say nothing of those that an earlier one held.
    pub fn started(&mut self, task: TaskId) {
        if let Some(task) = self.tasks.get_mut(&task) {
            task.exporter.lose_backlog();
        }
    }

    /// The task is in no later window. Its requests were all counted only from the second `since` on.
    pub fn ended(&mut self, task: TaskId, job: JobId, since: u64) {
        if let Some(task) = self.tasks.get_mut(&task) {
            task.doubt_before(since);
        }
        self.gaps.push((job, since));
    }

    /// Fleet time has stepped, so no second so far can be vouched for any more.
    pub fn forget_seconds(&mut self) {
        self.tasks.clear();
        self.gaps.clear();
    }

    fn window(&mut self, second: u64, job: JobId) -> &mut JobWindow {
        self.unsent.entry((second, job)).or_insert_with(|| JobWindow::empty(job, second))
    }

    /// Takes every record, and closes no window.
    pub fn take_all(&mut self) -> Vec<JobWindow> {
        std::mem::take(&mut self.unsent).into_values().collect()
    }

    /// Takes the window `second`, and any late records and coverage of earlier ones. `senders` has
    /// each task that ran in it.
    pub fn close(
        &mut self,
        second: u64,
        senders: impl IntoIterator<Item = Sender>,
    ) -> Vec<JobWindow> {
        self.closed = second;
        for ((_, job), misdated) in self.unsent.split_off(&(second + MAX_AHEAD, JobId(0))) {
            self.window(second, job).series.merge(&misdated.series);
        }
        let mut before = std::mem::take(&mut self.tasks);
        for sender in senders {
            self.window(second, sender.job).tasks += 1;
            let mut task = before.remove(&sender.task).unwrap_or_default();
            task.unproven.retain(|&(earlier, _)| earlier < second && second <= earlier + HINDSIGHT);
            task.counts.retain(|at, _| at.abs_diff(second) <= FIRST_SPAN);
            task.exported.retain(|one| one.second.abs_diff(second) <= FIRST_SPAN);
            match sender.basis {
                Basis::Spans => task.unproven.push((second, sender.job)),
                Basis::Port if task.exporter.give_way() => {
                    task.watched.append(&mut task.unproven);
                }
                _ => task.unproven.clear(),
            }
            let exported = task.exporter.close(second, sender);
            task.unproven.retain(|it| !exported.iter().any(|one| one.second == it.0));
            task.exported.extend(exported);
            // Later seconds are from before a step back of fleet time.
            task.watched.retain(|&(earlier, _)| earlier < second);
            task.watched.extend((sender.basis == Basis::Port).then_some((second, sender.job)));
            task.watched.retain(|_| sender.basis != Basis::Neither);
            task.doubt_before(sender.since);
            self.vouch(&mut task, sender.settled);
            self.tasks.insert(sender.task, task);
        }
        self.gaps.retain(|(_, since)| second < *since);
        for (job, _) in self.gaps.clone() {
            self.window(second, job).tasks += 1;
        }
        for mut ended in before.into_values() {
            ended.exported.extend(ended.exporter.end());
            self.vouch(&mut ended, u64::MAX);
        }
        let later = self.unsent.split_off(&(second + 1, JobId(0)));
        std::mem::replace(&mut self.unsent, later).into_values().collect()
    }

    fn vouch(&mut self, task: &mut Task, settled: u64) {
        let watched = task.watched.extract_if(.., |(second, _)| *second < settled);
        for (second, job) in Vec::from_iter(watched) {
            self.window(second, job).measured += task.known(second);
        }
        let is_mute = task.exporter.is_mute();
        let is_due = |one: &mut Pending| one.second < settled && !(one.needs_span && is_mute);
        let exported = task.exported.extract_if(.., is_due).filter(|one| one.share > 0.0);
        for Pending { second, job, share, by_spans, .. } in Vec::from_iter(exported) {
            let window = self.window(second, job);
            window.measured += if by_spans { share * task.known(second) } else { 0.0 };
            window.spans_measured += share;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_requests::Piece;
    use tailbound_sketch::Recorder;

    use super::*;

    const FIRST: u64 = 1000;
    const SENDER: Sender = Sender {
        task: TaskId(1),
        job: JobId(1),
        basis: Basis::Spans,
        since: 0,
        settled: u64::MAX,
        share: 1.0,
        flow: Flow::Timely,
        queue: 200,
    };

    fn of_span(piece: Piece) -> Records {
        Records { by_span: vec![piece], ..Records::default() }
    }

    /// A task ends a span every tenth of a second for 20 s, and exports at the tenths that `exports`
    /// picks. Checks that no window grows once it is covered, and returns how many closes each waited.
    fn waits(exports: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut recorder = Recorder::default();
        recorder.record(Duration::from_millis(1), false);
        let (mut deltas, mut held, mut waits) = (Deltas::default(), Vec::new(), BTreeMap::new());
        for tenth in 0..290 {
            let second = FIRST + tenth / 10;
            held.extend((tenth < 200).then_some(second));
            for second in held.extract_if(.., |_| exports(tenth)) {
                let piece = Piece { second, at: Mono(0), spans: recorder.summary() };
                deltas.add(Mono(0), TaskId(1), JobId(1), &of_span(piece));
            }
            if tenth % 10 == 2 && second > FIRST {
                for window in deltas.close(second - 1, [SENDER]) {
                    assert!(!waits.contains_key(&window.second), "{} grew", window.second);
                    if window.measured == 1.0 {
                        waits.insert(window.second, second - 1 - window.second);
                    }
                }
            }
        }
        assert!(waits.keys().copied().take(25).eq(FIRST..FIRST + 25), "{waits:?}");
        waits.into_values().collect()
    }

    #[test]
    fn a_prompt_exporter_is_covered_at_once_and_so_is_an_idle_task() {
        let waits = waits(|_| true);
        assert_eq!((&waits[..19], &waits[19..25]), (&[0; 19][..], &[3, 2, 1, 0, 0, 0][..]));
    }

    #[test]
    fn a_window_is_not_covered_until_a_slow_exporter_has_sent_it() {
        for period in [5, 10, 17, 20, 25] {
            (0..period).for_each(|phase| drop(waits(|tenth| tenth % period == phase)));
        }
    }

    #[test]
    fn a_window_is_not_covered_while_a_steady_exporter_stalls() {
        for start in 100..110 {
            waits(|tenth| !(start..start + 25).contains(&tenth));
        }
    }

    /// The same task, for 100 s, exports nothing from 10.5 s until `resumes`, and is known to have this
    /// `flow` until 5 s after. `stalled` may drop from its queue meanwhile. Checks that only whole
    /// windows are covered, and returns how many of the first 90 never are.
    fn uncovered(resumes: u64, flow: Flow, queue: u64, stalled: impl Fn(&mut Vec<u64>)) -> usize {
        let mut recorder = Recorder::default();
        recorder.record(Duration::from_millis(1), false);
        let (mut deltas, mut held) = (Deltas::default(), Vec::new());
        let mut windows = BTreeMap::<u64, (u64, f32)>::new();
        let at = |tenth: u64| Mono(tenth * 100_000_000);
        for tenth in 0..1000 {
            held.push(tenth);
            if (105..resumes).contains(&tenth) {
                stalled(&mut held);
            } else {
                for end in held.drain(..) {
                    let piece = Piece { second: end / 10, at: at(end), spans: recorder.summary() };
                    deltas.add(at(tenth), TaskId(1), JobId(1), &of_span(piece));
                }
            }
            if tenth % 10 == 2 && tenth > 10 {
                let flow = if (130..resumes + 50).contains(&tenth) { flow } else { Flow::Timely };
                for window in deltas.close(tenth / 10 - 1, [Sender { flow, queue, ..SENDER }]) {
                    let (count, measured) = windows.entry(window.second).or_default();
                    *count += window.series.requests().count();
                    *measured += window.measured;
                    assert!(*measured == 0.0 || (*count, *measured) == (10, 1.0), "{window:?}");
                }
            }
        }
        windows.range(..90).filter(|(_, (_, measured))| *measured == 0.0).count()
    }

    #[test]
    fn late_seconds_are_covered_once_their_spans_have_come() {
        for resumes in 135..260 {
            assert_eq!(uncovered(resumes, Flow::Late, 200, |_| {}), 0);
            assert_eq!(uncovered(resumes, Flow::Silent, 200, |_| {}), 0);
        }
    }

    #[test]
    fn late_seconds_are_not_covered_if_the_queue_may_have_overflowed() {
        for resumes in 160..400 {
            let drop_newest = |held: &mut Vec<u64>| held.truncate(50);
            let drop_oldest = |held: &mut Vec<u64>| drop(held.drain(..held.len().max(50) - 50));
            assert!(uncovered(resumes, Flow::Late, 50, drop_newest) > 0);
            assert!(uncovered(resumes, Flow::Late, 50, drop_oldest) > 0);
        }
    }

    #[test]
    fn a_restarted_task_does_not_vouch_for_the_backlog_that_died_with_it() {
        let mut recorder = Recorder::default();
        recorder.record(Duration::from_millis(1), false);
        let (mut deltas, mut covered) = (Deltas::default(), Vec::new());
        for second in 0..30 {
            let late = (10..15).contains(&second);
            if second == 15 {
                deltas.started(TaskId(1));
            }
            if !late {
                let piece = Piece { second, at: Mono(0), spans: recorder.summary() };
                deltas.add(Mono(0), TaskId(1), JobId(1), &of_span(piece));
            }
            let flow = if late { Flow::Late } else { Flow::Timely };
            let windows = deltas.close(second, [Sender { flow, ..SENDER }]);
            covered.extend(windows.iter().filter(|it| it.measured > 0.0).map(|it| it.second));
        }
        assert!(
            covered.contains(&15) && !covered.iter().any(|second| (10..15).contains(second)),
            "{covered:?}"
        );
    }

    #[test]
    fn seconds_are_not_covered_if_the_exporter_may_have_given_up() {
        for resumes in 135..400 {
            assert!(uncovered(resumes, Flow::Silent, 200, Vec::clear) > 0);
            assert!(uncovered(resumes, Flow::Broken, 200, |held| held.truncate(3)) > 0);
        }
    }

    #[test]
    fn a_task_with_no_spans_is_covered_once_for_the_seconds_before_its_first_request() {
        let (mut deltas, mut covered) = (Deltas::default(), Vec::new());
        for second in 10..30 {
            let basis = if second < 20 { Basis::Spans } else { Basis::Port };
            let flow = if (15..20).contains(&second) { Flow::Silent } else { Flow::Timely };
            let windows = deltas.close(second, [Sender { basis, flow, ..SENDER }]);
            covered.extend(
                windows.iter().filter(|it| it.measured > 0.0).map(|it| (it.second, it.measured)),
            );
        }
        covered.sort_by_key(|(second, _)| *second);
        assert!(covered.iter().copied().eq((10..30).map(|second| (second, 1.0))), "{covered:?}");
    }

    #[test]
    fn unknown_requests_lower_the_coverage_of_their_second_and_may_have_missed() {
        let (mut deltas, mut recorder) = (Deltas::default(), Recorder::default());
        recorder.record(Duration::from_millis(1), false);
        let at_port = vec![Piece { second: 10, at: Mono(0), spans: recorder.summary() }];
        let unseen = |unseen| Unknown { unseen, ..Unknown::default() };
        let unknown = [(10, unseen(3)), (11, unseen(2))].into();
        let records = Records { at_port, unknown, ..Records::default() };
        deltas.add(Mono(0), TaskId(1), JobId(1), &records);
        let found = [10, 11, 12].map(|second| {
            let sender = Sender { basis: Basis::Port, ..SENDER };
            let window = deltas.close(second, [sender]).pop().unwrap();
            (window.measured, window.series.unread())
        });
        assert_eq!(found, [(0.25, 3), (0.0, 2), (1.0, 0)]);
    }

    #[test]
    fn silence_at_ports_that_nobody_watches_is_covered_only_once_a_span_has_come() {
        let (mut deltas, mut recorder, mut covered) = (Deltas::default(), Recorder::default(), 0.0);
        recorder.record(Duration::from_millis(1), false);
        for second in 10..40 {
            if second == 30 {
                assert_eq!(covered, 0.0);
                let piece = Piece { second, at: Mono(0), spans: recorder.summary() };
                deltas.add(Mono(0), TaskId(1), JobId(1), &of_span(piece));
            }
            let windows = deltas.close(second, [Sender { basis: Basis::SpansIfAny, ..SENDER }]);
            covered += windows.iter().map(|it| it.measured).sum::<f32>();
        }
        assert_eq!(covered, 30.0);
    }

    #[test]
    fn a_port_vouches_for_a_second_once_it_has_settled_unless_packets_were_lost() {
        let (mut deltas, mut covered) = (Deltas::default(), Vec::new());
        for second in 10..20 {
            let (basis, since) = (Basis::Port, if second < 15 { 0 } else { 17 });
            let sender = Sender { basis, since, settled: second, flow: Flow::Silent, ..SENDER };
            for window in deltas.close(second, [sender]) {
                assert_eq!(window.spans_measured, 0.0);
                covered.extend((window.measured == 1.0).then_some((window.second, second)));
            }
        }
        assert_eq!(covered, [(10, 11), (11, 12), (12, 13), (13, 14), (17, 18), (18, 19)]);
    }
}
