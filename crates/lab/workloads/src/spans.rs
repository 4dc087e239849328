//! A source of spans without requests behind them, for loading a receiver.
//!
//! The spans that end in a given Unix second depend only on the seed, the rate and that second, so
//! [`expected`] can work out any total without hearing from the source.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::Context;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGTERM;
use tailbound_model::Target;
use tailbound_sketch::{Recorder, Summary};

use crate::{
    flags::{self, unix_now},
    otlp::{Exporter, Span, SpanQueue},
};

/// The flags of `lab spans`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Spans a second.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    rate: u32,
    /// Chooses the durations.
    #[arg(long, env = "TAILBOUND_TASK_INDEX", default_value_t = 0)]
    seed: u64,
    /// The most spans in one export.
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    batch: u32,
    /// The longest that a span waits for its batch to fill, in milliseconds.
    #[arg(long, env = "OTEL_BSP_SCHEDULE_DELAY", default_value_t = 5000)]
    delay_ms: u64,
    /// The usual duration. 3% of spans have a heavy tail on top, and 1 in 2,000 fails.
    #[arg(long, default_value = "2ms", value_parser = flags::duration)]
    typical: Duration,
    /// The first Unix second to send; by default the next one.
    #[arg(long)]
    from: Option<u64>,
    /// Stop after this many seconds' spans.
    #[arg(long)]
    seconds: Option<u64>,
    /// Drop spans as an SDK does: when OTEL_BSP_MAX_QUEUE_SIZE are waiting, or an export fails.
    #[arg(long, conflicts_with = "batch")]
    lossy: bool,
}

/// What tells one source's spans from another's.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    /// `--seed`.
    pub seed: u64,
    /// `--rate`.
    pub rate: u32,
    /// `--typical`.
    pub typical: Duration,
}

impl Source {
    /// The duration of each span that ends in this Unix second, and whether it failed.
    pub fn requests(self, second: u64) -> impl Iterator<Item = (Duration, bool)> {
        self.spans(second).map(|span| (span.duration, span.failed))
    }

    fn spans(self, second: u64) -> impl Iterator<Item = Span> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed.rotate_left(32) ^ second);
        // Ends keep 100 ms clear of each edge, so that small clock differences move no span.
        let first_end = Duration::new(second, 100_000_000);
        let step = Duration::from_millis(800) / self.rate;
        (0..self.rate).map(move |index| {
            let body = 0.5 + random.random::<f64>() * random.random::<f64>() * 2.0;
            let in_tail = random.random_ratio(3, 100);
            let tail = if in_tail { 2.0 / random.random_range(1e-6..1f64).sqrt() } else { 1.0 };
            let duration =
                Duration::from_nanos((self.typical.as_nanos() as f64 * body * tail) as u64);
            Span { end: first_end + step * index, duration, failed: random.random_ratio(1, 2000) }
        })
    }
}

/// Which seconds a source sends. It prints this as a line of JSON when it starts, and when it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// `--seed`.
    pub seed: u64,
    /// The first Unix second.
    pub from: u64,
    /// The second after the last, once the receiver has taken every span.
    pub to: Option<u64>,
}

impl Sent {
    /// The latest that a source has said in its `log`.
    pub fn last_in(log: &str) -> Option<Self> {
        log.lines().rev().find_map(|line| serde_json::from_str(line).ok())
    }
}

/// Exactly what `source` sends for these Unix seconds.
pub fn expected(source: Source, seconds: Range<u64>, targets: &[Target]) -> Summary {
    let mut recorder = Recorder::new(targets);
    for span in seconds.flat_map(|second| source.spans(second)) {
        recorder.record(span.duration, span.failed);
    }
    recorder.summary()
}

/// These `seconds`, up to and with the first one that `stopped_in` gives.
fn until_stopped(
    seconds: Range<u64>,
    stopped_in: impl Fn() -> Option<u64>,
) -> impl Iterator<Item = u64> {
    let mut last = None;
    seconds.take_while(move |second| {
        last = last.or_else(&stopped_in);
        last.is_none_or(|last| *second <= last)
    })
}

/// Sends every span, late if need be. An export that fails for good ends the run. So does SIGTERM,
/// once the backlog and the present second are sent, as an SDK flushes when it shuts down.
pub(crate) fn run(options: &Options) -> anyhow::Result<()> {
    let mut exporter = Exporter::from_env()?.context("OTEL_EXPORTER_OTLP_ENDPOINT is not set")?;
    let source = Source { seed: options.seed, rate: options.rate, typical: options.typical };
    let from = options.from.unwrap_or(unix_now().as_secs() + 1);
    let to = from.saturating_add(options.seconds.unwrap_or(u64::MAX));
    let delay = Duration::from_millis(options.delay_ms);

    let stop = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(SIGTERM, stop.clone())?;
    let sent = Sent { seed: source.seed, from, to: None };
    println!("{}", serde_json::to_string(&sent)?);

    let seconds = until_stopped(from..to, || stop.load(Relaxed).then(|| unix_now().as_secs()));
    let mut spans = seconds.flat_map(|second| source.spans(second)).peekable();
    if options.lossy {
        return send_through_queue(exporter, spans);
    }
    let mut batch = Vec::new();
    while let Some(first) = spans.next() {
        batch.clear();
        batch.push(first);
        let waiting = std::iter::from_fn(|| spans.next_if(|span| span.end < first.end + delay));
        batch.extend(waiting.take(options.batch as usize - 1));
        thread::sleep(batch[batch.len() - 1].end.saturating_sub(unix_now()));
        exporter.begin(&batch)?;
    }
    exporter.finish()?;
    let to = Some(batch.last().map_or(from, |last| last.end.as_secs() + 1));
    println!("{}", serde_json::to_string(&Sent { to, ..sent })?);
    Ok(())
}

fn send_through_queue(exporter: Exporter, spans: impl Iterator<Item = Span>) -> anyhow::Result<()> {
    let (queue, thread) = SpanQueue::start(exporter);
    for span in spans {
        thread::sleep(span.end.saturating_sub(unix_now()));
        queue.push(span);
    }
    queue.close();
    thread.join().ok().context("the export thread panicked")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_that_is_stopped_while_behind_sends_its_backlog_and_no_more() {
        let now = std::cell::Cell::new(None);
        let mut seconds = until_stopped(110..u64::MAX, || now.get());
        assert!(seconds.by_ref().take(4).eq(110..114));
        now.set(Some(118));
        assert!(seconds.inspect(|_| now.set(now.get().map(|now| now + 1))).eq(114..=118));
    }

    #[test]
    fn a_second_holds_exactly_its_own_spans_whenever_it_is_asked_for() {
        let source = Source { seed: 7, rate: 5000, typical: Duration::from_millis(2) };
        assert!(source.spans(90).all(|span| span.end.as_secs() == 90));

        let mut parts = expected(source, 91..93, &[]);
        parts.merge(&expected(source, 90..91, &[]));
        assert_eq!(parts, expected(source, 90..93, &[]));
        assert_eq!(parts.count(), 15_000);
        assert_ne!(parts, expected(Source { seed: 8, ..source }, 90..93, &[]));
    }
}
