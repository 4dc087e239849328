//! What a lower relay would have merged of one second, made from counts of tasks and not from their sketches.

use foldhash::HashMap;
use tailbound_feed::{Bundle, Cell, Merger};
use tailbound_model::JobId;
use tailbound_sketch::{Recorder, Series, Summary};

use crate::traffic::{Served, Traffic};

/// Beyond so many equal windows, it is cheaper to add up half of them twice.
const HALVED_FROM: u64 = 32;

#[derive(Default)]
pub(super) struct Gathering {
    deltas: Merger,
    /// For each source, how many tasks there are at each place in its period.
    tasks: HashMap<(JobId, usize), (Served, [u64; Traffic::PERIOD as usize])>,
}

impl Gathering {
    /// Takes a host's delta that has no requests, as if it had those of `served`.
    pub fn push(&mut self, mut delta: Bundle, served: &[Served]) {
        for (_, roster) in delta.contributors.iter_mut().filter_map(|it| it.closes.as_mut()) {
            roster.extend(served.iter().map(|it| it.job));
        }
        assert!(
            self.deltas.push(delta).is_none(),
            "one bundle holds a second of all of a rack's hosts"
        );
        for one in served {
            let (_, counts) =
                self.tasks.entry(one.source()).or_insert_with(|| (one.clone(), Default::default()));
            counts[one.index as usize % counts.len()] += 1;
        }
    }

    /// The deltas, which all close this `second`.
    pub fn finish(mut self, second: u64) -> Option<Bundle> {
        let (mut bundle, mut sources) = (self.deltas.take()?, Vec::from_iter(self.tasks.values()));
        sources.sort_unstable_by_key(|(served, _)| served.job);
        let cells = sources.chunk_by(|a, b| a.0.job == b.0.job).map(|of_job| {
            let (mut sum, mut tasks) = (Recorder::default(), 0);
            for (served, counts) in of_job {
                tasks += counts.iter().sum::<u64>();
                let Some(traffic) = &served.traffic else { continue };
                (0..).zip(counts).for_each(|(index, count)| {
                    add(&mut sum, traffic.window(index, second), *count)
                });
            }
            let (series, measured) = (Series::of_spans(sum.summary()), 1000 * tasks);
            (
                (second, of_job[0].0.job),
                Cell { series, tasks, measured, spans_measured: measured, ..Cell::default() },
            )
        });
        bundle.cells.append(&mut cells.collect());
        Some(bundle)
    }
}

fn add(sum: &mut Recorder, window: &Summary, mut times: u64) {
    if times > HALVED_FROM {
        let mut half = Recorder::default();
        add(&mut half, window, times / 2);
        add(sum, &half.summary(), 2);
        times %= 2;
    }
    (0..times).for_each(|_| sum.merge(window));
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use tailbound_feed::Contributor;
    use tailbound_model::{Incarnation, Promise, Quantile, Target};

    use super::*;

    #[test]
    fn a_gathering_holds_what_merging_each_tasks_sketch_would_give() {
        let targets = vec![Target { quantile: Quantile::P99, latency: Duration::from_millis(20) }];
        let promise = Promise { targets, rate: 70_000 };
        let versions = [100, 101].map(|replicas| Arc::new(Traffic::new(&promise, replicas)));
        let task = |index: u32| Served {
            job: JobId(1),
            index,
            traffic: versions.get(index as usize % 3).cloned(),
        };
        let (tasks, mut gathering) = (Vec::from_iter((0..1999).map(task)), Gathering::default());
        for served in tasks.chunks(15) {
            let name = Contributor {
                host: "host".parse().unwrap(),
                incarnation: Incarnation(1),
                sequence: 1,
                kept_from: 1,
                made: 6,
                closes: Some((5, Vec::new())),
                bad: Vec::new(),
                vouches: Vec::new(),
                holds: None,
            };
            gathering.push(Bundle { contributors: vec![name], ..Bundle::default() }, served);
        }
        let (bundle, each) =
            (gathering.finish(5).unwrap(), Vec::from_iter(tasks.iter().map(|it| it.window(5))));
        let cell = &bundle.cells[&(5, JobId(1))];
        assert_eq!((cell.series.requests(), cell.tasks), (&Summary::from_iter(&each), 1999));
        assert_eq!(bundle.contributors[0].closes, Some((5, vec![JobId(1); 15])));
    }
}
