//! Merging a host's spans per job and window, for the trip up the hierarchy.
//!
//! Spans go up as soon as their window closes. A task's coverage of that window goes up only once
//! its exporter has evidently sent them all, which may be a few closes later.

use std::collections::BTreeMap;

use tailbound_feed::{JobWindow, MAX_VOUCH_DELAY};
use tailbound_model::{JobId, TaskId};
use tailbound_sketch::Summary;

use crate::Piece;

/// An exporter that was late is expected to be as late for this many seconds.
const LAG_MEMORY: u64 = 60;

/// What has been seen of one task's exports.
#[derive(Debug, Default)]
struct Exporter {
    /// The latest second of any span, and whether it is the first or follows another with spans.
    newest: Option<(u64, bool)>,
    /// How many closes its spans have lately missed, and the last close that they missed so.
    lag: (u64, u64),
    /// Closed seconds that are not vouched for yet, with the task's job and measured share.
    pending: Vec<(u64, JobId, f32)>,
}

impl Exporter {
    fn hear(&mut self, second: u64, closed: u64) {
        if self.newest.is_none_or(|(newest, _)| second > newest) {
            let steady = self.newest.is_none_or(|(newest, _)| second == newest + 1);
            self.newest = Some((second, steady));
        }
        let lag = (closed + 1).saturating_sub(second);
        if lag >= self.lag.0 || closed > self.lag.1 + LAG_MEMORY {
            self.lag = (lag, closed);
        }
    }

    /// Whether no more spans of `second` are to be expected when `closing` closes. A steady stream
    /// that stops is taken for a stalled exporter until it has been silent for long enough.
    fn has_sent(&self, second: u64, closing: u64) -> bool {
        let moved_on = self.newest.is_some_and(|(newest, steady)| {
            newest > second || !steady || closing >= newest + MAX_VOUCH_DELAY
        });
        closing >= second + MAX_VOUCH_DELAY || moved_on && closing >= second + self.lag.0
    }
}

/// Holds spans until their window closes, so that each is sent exactly once.
#[derive(Debug, Default)]
pub struct Deltas {
    unsent: BTreeMap<(u64, JobId), JobWindow>,
    exporters: BTreeMap<TaskId, Exporter>,
    closed: u64,
}

impl Deltas {
    /// Adds spans of a task of `job`.
    pub fn add(&mut self, task: TaskId, job: JobId, piece: &Piece) {
        self.exporters.entry(task).or_default().hear(piece.second, self.closed);
        self.window(piece.second, job).sketch.merge(&piece.spans);
    }

    fn window(&mut self, second: u64, job: JobId) -> &mut JobWindow {
        let empty =
            || JobWindow { job, second, sketch: Summary::default(), tasks: 0, measured: 0.0 };
        self.unsent.entry((second, job)).or_insert_with(empty)
    }

    /// Takes every span, and closes no window.
    pub fn take_all(&mut self) -> Vec<JobWindow> {
        std::mem::take(&mut self.unsent).into_values().collect()
    }

    /// Takes the window `second`, and any late spans and coverage of earlier ones. `tasks` has each
    /// task that ran in it, with its job and measured share.
    pub fn close(
        &mut self,
        second: u64,
        tasks: impl Iterator<Item = (TaskId, JobId, f32)>,
    ) -> Vec<JobWindow> {
        self.closed = second;
        let (mut before, mut vouched) = (std::mem::take(&mut self.exporters), Vec::new());
        for (task, job, share) in tasks {
            self.window(second, job).tasks += 1;
            let mut exporter = before.remove(&task).unwrap_or_default();
            let mut pending = std::mem::take(&mut exporter.pending);
            // Later seconds are from before a step back of fleet time.
            pending.retain(|(earlier, ..)| *earlier < second);
            pending.push((second, job, share));
            let sent = pending.extract_if(.., |(at, ..)| exporter.has_sent(*at, second));
            vouched.extend(sent.map(|(at, job, then)| (at, job, then.min(share))));
            self.exporters.insert(task, Exporter { pending, ..exporter });
        }
        // A task that has ended has sent all that it will.
        vouched.extend(before.into_values().flat_map(|exporter| exporter.pending));
        for (at, job, share) in vouched.into_iter().filter(|(.., share)| *share > 0.0) {
            self.window(at, job).measured += share;
        }
        let later = self.unsent.split_off(&(second + 1, JobId(0)));
        std::mem::replace(&mut self.unsent, later).into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_model::Mono;
    use tailbound_sketch::Recorder;

    use super::*;

    const FIRST: u64 = 1000;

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
                deltas.add(TaskId(1), JobId(1), &piece);
            }
            if tenth % 10 == 2 && second > FIRST {
                for window in deltas.close(second - 1, [(TaskId(1), JobId(1), 1.0)].into_iter()) {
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
}
