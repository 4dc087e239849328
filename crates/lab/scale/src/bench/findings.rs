//! What a benchmark has counted, timed and found wrong.

use std::{collections::BTreeMap, fmt::Display, process::ExitCode, time::Duration};

use parking_lot::Mutex;
use serde_json::{Value, json};
use tailbound_model::Quantile;
use tailbound_sketch::{Recorder, Summary};

/// Each kind of wrong answer is logged this often, and only counted after that.
const EXAMPLES: u64 = 5;

#[derive(Default)]
struct Inner {
    counts: BTreeMap<&'static str, u64>,
    wrong: BTreeMap<&'static str, u64>,
    /// Over the whole run, and since the last progress line.
    timings: BTreeMap<&'static str, [Recorder; 2]>,
    figures: BTreeMap<&'static str, Value>,
}

#[derive(Default)]
pub(super) struct Findings(Mutex<Inner>);

fn describe(summary: &Summary) -> Value {
    let millis = |time: Option<Duration>| time.map(|time| round(time.as_secs_f64() * 1000.0));
    let at = |quantile| millis(summary.quantile(quantile));
    json!({"n": summary.count(), "p50": at(Quantile::P50), "p99": at(Quantile::P99), "max": millis(summary.max())})
}

/// To two decimals.
pub(super) fn round(number: f64) -> f64 {
    (number * 100.0).round() / 100.0
}

impl Findings {
    pub fn count(&self, what: &'static str, amount: u64) {
        *self.0.lock().counts.entry(what).or_default() += amount;
    }

    pub fn counted(&self, what: &str) -> u64 {
        self.0.lock().counts.get(what).copied().unwrap_or(0)
    }

    pub fn time(&self, what: &'static str, duration: Duration) {
        let mut inner = self.0.lock();
        inner
            .timings
            .entry(what)
            .or_default()
            .iter_mut()
            .for_each(|one| one.record(duration, false));
    }

    pub fn figure(&self, what: &'static str, value: impl Into<Value>) {
        self.0.lock().figures.insert(what, value.into());
    }

    pub fn wrong(&self, what: &'static str, detail: impl Display) {
        let mut inner = self.0.lock();
        let seen = inner.wrong.entry(what).or_default();
        *seen += 1;
        if *seen <= EXAMPLES {
            tracing::error!("{what}: {detail}");
        }
    }

    /// Prints `line` with the timings since the last one.
    pub fn progress(&self, mut line: Value) {
        for (what, [_, recent]) in &mut self.0.lock().timings {
            if recent.count() > 0 {
                line["ms"][*what] = describe(&recent.take());
            }
        }
        println!("{line}");
    }

    pub fn conclude(self) -> ExitCode {
        let Inner { counts, wrong, timings, figures } = self.0.into_inner();
        let timings: BTreeMap<_, _> =
            timings.iter().map(|(what, [all, _])| (what, describe(&all.summary()))).collect();
        println!("{}", json!({"counts": counts, "ms": timings, "result": figures, "wrong": wrong}));
        if wrong.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}
