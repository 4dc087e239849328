//! Batch jobs that each lean on one resource, and count their useful work.

mod meter;
mod worker;

use std::{
    io::{self, BufReader},
    net::{SocketAddr, TcpListener},
    num::{NonZeroU32, NonZeroUsize},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
pub use meter::Meter;
use worker::Worker;

use crate::flags::{self, unix_now};

const REPORT_INTERVAL: Duration = Duration::from_millis(50);
const CATCH_UP: Duration = Duration::from_secs(1);

/// What a job uses. One unit of work of any kind takes roughly a millisecond when unhindered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Computes.
    Cpu,
    /// Streams through memory, which flushes the shared cache.
    Stream,
    /// Writes straight to the disk.
    Disk,
    /// Writes small files through the page cache, and has the kernel's own threads flush them.
    Buffered,
    /// Sends to `--sink`.
    Network,
}

/// The flags of `lab batch`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What the job uses. Give several for a job that goes through them in phases.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "cpu")]
    kind: Vec<Kind>,
    /// The length of each phase.
    #[arg(long, default_value = "20s", value_parser = flags::period)]
    phase: Duration,
    /// How many threads work.
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// Each thread does only so many units a second, and makes up for at most a second's delay.
    #[arg(long)]
    rate: Option<NonZeroU32>,
    /// Switch to `--spike-kind` once in each such period.
    #[arg(long, value_parser = flags::period)]
    spike_every: Option<Duration>,
    /// How long a spike lasts.
    #[arg(long, default_value = "1200ms", value_parser = flags::duration, requires = "spike_every")]
    spike_for: Duration,
    /// What a spike uses.
    #[arg(long, value_enum, default_value_t = Kind::Disk, requires = "spike_every")]
    spike_kind: Kind,
    /// The Unix second that phases and spikes count from; by default the job's start.
    #[arg(long)]
    epoch: Option<u32>,
    /// Where the network kind sends, such as a `lab sink`.
    #[arg(long, required_if_eq_any([("kind", "network"), ("spike_kind", "network")]))]
    sink: Option<SocketAddr>,
    /// Finish after this long; by default, never.
    #[arg(long)]
    seconds: Option<u64>,
    /// Also send the work done to this UDP address, 20 times a second.
    #[arg(long)]
    report: Option<SocketAddr>,
    /// The name to report under.
    #[arg(long, default_value = "batch")]
    name: String,
}

/// Decides what one thread does next.
struct Agenda<'a> {
    options: &'a Options,
    spikes_begun: u128,
    spike_ends: Duration,
}

impl<'a> Agenda<'a> {
    fn new(options: &'a Options, elapsed: Duration) -> Self {
        Self { options, spikes_begun: spikes_due(options, elapsed), spike_ends: Duration::ZERO }
    }

    /// A spike that falls due while the job is frozen is put off, as a checkpoint would be.
    fn kind_at(&mut self, elapsed: Duration) -> Kind {
        let options = self.options;
        if spikes_due(options, elapsed) > self.spikes_begun {
            self.spikes_begun = spikes_due(options, elapsed);
            self.spike_ends = elapsed + options.spike_for;
        }
        if elapsed < self.spike_ends {
            return options.spike_kind;
        }
        options.kind[(elapsed.as_nanos() / options.phase.as_nanos()) as usize % options.kind.len()]
    }
}

fn spikes_due(options: &Options, elapsed: Duration) -> u128 {
    options.spike_every.map_or(0, |every| elapsed.as_nanos() / every.as_nanos())
}

/// Works, and prints `work TOTAL` each second.
pub(crate) fn run(options: Options) -> anyhow::Result<()> {
    let reporter = options.report.map(|to| meter::Reporter::new(to, &options.name)).transpose()?;
    let epoch = options.epoch.map_or_else(unix_now, |epoch| Duration::from_secs(epoch.into()));
    let (options, total) = (Arc::new(options), Arc::new(AtomicU64::new(0)));
    let spawn = |_| {
        let (options, total) = (Arc::clone(&options), Arc::clone(&total));
        thread::spawn(move || work(&options, epoch, &total))
    };
    let mut workers: Vec<_> = (0..options.threads.get()).map(spawn).collect();

    let (started, mut printed) = (Instant::now(), 0);
    while options.seconds.is_none_or(|seconds| printed < seconds) {
        thread::sleep(REPORT_INTERVAL);
        let total = total.load(Ordering::Relaxed);
        if let Some(reporter) = &reporter {
            reporter.send(total);
        }
        if started.elapsed().as_secs() > printed {
            printed = started.elapsed().as_secs();
            println!("work {total}");
        }
        if let Some(failed) = workers.extract_if(.., |worker| worker.is_finished()).next() {
            return failed.join().ok().context("a worker panicked")?;
        }
    }
    Ok(())
}

/// Returns only on failure.
fn work(options: &Options, epoch: Duration, total: &AtomicU64) -> anyhow::Result<()> {
    let elapsed = || unix_now().saturating_sub(epoch);
    let (mut agenda, mut worker) = (Agenda::new(options, elapsed()), Worker::new(options.sink));
    let mut due = Instant::now();
    loop {
        if let Some(rate) = options.rate {
            due = (due + Duration::from_secs(1) / rate.get()).max(Instant::now() - CATCH_UP);
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        let kind = agenda.kind_at(elapsed());
        worker.step(kind).with_context(|| format!("doing {kind:?} work"))?;
        total.fetch_add(1, Ordering::Relaxed);
    }
}

pub(crate) fn run_sink(address: SocketAddr) -> anyhow::Result<()> {
    let listener = TcpListener::bind(address).with_context(|| format!("listening on {address}"))?;
    println!("listening on {}", listener.local_addr()?);
    Ok(discard(&listener)?)
}

/// Reads and throws away whatever is sent to `listener`. Returns only if accepting fails.
pub fn discard(listener: &TcpListener) -> io::Result<()> {
    loop {
        let mut sender = BufReader::with_capacity(256 << 10, listener.accept()?.0);
        thread::spawn(move || io::copy(&mut sender, &mut io::sink()));
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        options: Options,
    }

    #[test]
    fn phases_cycle_and_freezing_a_job_only_puts_its_spike_off() {
        let line = "batch --kind cpu,stream --phase 10s --spike-every 60s --spike-for 2s";
        let options = Line::parse_from(line.split(' ')).options;
        let mut agenda = Agenda::new(&options, Duration::ZERO);
        let kinds = [0, 10, 20, 65, 66, 67].map(|at| agenda.kind_at(Duration::from_secs(at)));
        assert_eq!(kinds, [Kind::Cpu, Kind::Stream, Kind::Cpu, Kind::Disk, Kind::Disk, Kind::Cpu]);
    }
}
