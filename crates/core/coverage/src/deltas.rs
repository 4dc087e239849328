//! Merging a host's spans per job and window, for the trip up the hierarchy.
//!
//! Spans go up as soon as their window closes. A task's coverage of that window goes up only once
//! its exporter has evidently sent them all, which may be a few closes later.

use std::collections::BTreeMap;

use tailbound_feed::JobWindow;
use tailbound_model::{JobId, Mono, TaskId};
use tailbound_requests::Piece;

use crate::{
    Sender,
    exporter::{Exporter, Pending},
};

/// Holds spans until their window closes, so that each is sent exactly once.
#[derive(Debug, Default)]
pub struct Deltas {
    unsent: BTreeMap<(u64, JobId), JobWindow>,
    exporters: BTreeMap<TaskId, Exporter>,
    closed: u64,
}

impl Deltas {
    /// Adds spans of a task of `job`.
    pub fn add(&mut self, now: Mono, task: TaskId, job: JobId, piece: &Piece) {
        let exporter = self.exporters.entry(task).or_default();
        exporter.hear(piece.second, piece.spans.count(), now.since(piece.at), self.closed);
        self.window(piece.second, job).series.add_both(&piece.spans);
    }

    /// The task has a new process, whose spans say nothing of those that an earlier one held.
    pub fn started(&mut self, task: TaskId) {
        if let Some(exporter) = self.exporters.get_mut(&task) {
            exporter.lose_backlog();
        }
    }

    fn window(&mut self, second: u64, job: JobId) -> &mut JobWindow {
        self.unsent.entry((second, job)).or_insert_with(|| JobWindow::empty(job, second))
    }

    /// Takes every span, and closes no window.
    pub fn take_all(&mut self) -> Vec<JobWindow> {
        std::mem::take(&mut self.unsent).into_values().collect()
    }

    /// Takes the window `second`, and any late spans and coverage of earlier ones. `senders` has each
    /// task that ran in it.
    pub fn close(
        &mut self,
        second: u64,
        senders: impl IntoIterator<Item = Sender>,
    ) -> Vec<JobWindow> {
        self.closed = second;
        let (mut before, mut vouched) = (std::mem::take(&mut self.exporters), Vec::new());
        for sender in senders {
            self.window(second, sender.job).tasks += 1;
            let mut exporter = before.remove(&sender.task).unwrap_or_default();
            vouched.extend(exporter.close(second, sender));
            self.exporters.insert(sender.task, exporter);
        }
        vouched.extend(before.into_values().flat_map(Exporter::end));
        for Pending { second, job, share, .. } in vouched.into_iter().filter(|it| it.share > 0.0) {
            let window = self.window(second, job);
            window.measured += share;
            window.spans_measured += share;
        }
        let later = self.unsent.split_off(&(second + 1, JobId(0)));
        std::mem::replace(&mut self.unsent, later).into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_sketch::Recorder;

    use super::*;
    use crate::Flow;

    const FIRST: u64 = 1000;
    const SENDER: Sender =
        Sender { task: TaskId(1), job: JobId(1), share: 1.0, flow: Flow::Timely, queue: 200 };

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
                deltas.add(Mono(0), TaskId(1), JobId(1), &piece);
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
                    deltas.add(at(tenth), TaskId(1), JobId(1), &piece);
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
                deltas.add(Mono(0), TaskId(1), JobId(1), &piece);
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
}
