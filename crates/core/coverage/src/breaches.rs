//! Finding two bad windows in a row among a task's records, as the servers will count them.
//!
//! The controller hears of a late request once, as soon as it is overdue. So a burst that takes many
//! seconds to drain is one bad window there, and many in the history. Nor does it hear of the series that
//! does not count, which is searched by itself.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_model::{JobId, TaskId};
use tailbound_requests::Records;
use tailbound_sketch::Summary;

/// Records still count this many seconds late, which covers an SDK that exports every 5 s and retries.
const HORIZON: u64 = 12;

#[derive(Debug, Default)]
struct Window {
    requests: Summary,
    /// Whether it has been found as the second of two.
    found: bool,
}

impl Window {
    fn is_bad(&self) -> bool {
        let mut tallies = self.requests.tallies().iter();
        tallies
            .any(|tally| tally.target.quantile.breaks_window(tally.missed, self.requests.count()))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Breaches(BTreeMap<((TaskId, bool), JobId, u64), Window>);

impl Breaches {
    pub fn add(&mut self, task: TaskId, job: JobId, records: &Records) {
        let counted = records.at_port.iter().chain(&records.by_span).map(|piece| (piece, true));
        for (piece, counts) in counted.chain(records.uncounted.iter().map(|piece| (piece, false))) {
            let window = self.0.entry(((task, counts), job, piece.second)).or_default();
            window.requests.merge(&piece.spans);
        }
    }

    /// The jobs with a task that has newly had two among the seconds before `open`.
    pub fn take(&mut self, open: u64) -> BTreeSet<JobId> {
        self.0.retain(|(.., second), _| second.abs_diff(open) <= HORIZON);
        let (mut jobs, mut last_bad) = (BTreeSet::new(), None);
        for (&(task, job, second), window) in &mut self.0 {
            if second < open
                && window.is_bad()
                && last_bad.replace((task, second + 1)) == Some((task, second))
                && !std::mem::replace(&mut window.found, true)
            {
                jobs.insert(job);
            }
        }
        jobs
    }
}

#[test]
fn each_pair_of_bad_windows_is_found_once_when_the_second_has_closed() {
    use std::time::Duration;

    use tailbound_model::{Mono, Quantile, Target};

    let target = Target { quantile: Quantile::P99, latency: Duration::from_millis(100) };
    for counts in [true, false] {
        let (mut breaches, mut found) = (Breaches::default(), Vec::new());
        for (second, millis) in (10..).zip([900, 1, 900, 900, 900, 1]) {
            let mut recorder = tailbound_sketch::Recorder::new(&[target]);
            (0..10).for_each(|_| recorder.record(Duration::from_millis(millis), false));
            let piece =
                tailbound_requests::Piece { second, at: Mono(0), spans: recorder.summary() };
            let mut records = Records::default();
            if counts { &mut records.at_port } else { &mut records.uncounted }.push(piece);
            breaches.add(TaskId(1), JobId(1), &records);
            found.extend([second; 2].into_iter().filter(|&open| !breaches.take(open).is_empty()));
        }
        assert_eq!(found, [14, 15]);
    }
}
