//! A machine with tasks, and an agent that reports them.

use std::{mem, ops::Range, time::Duration};

use rand::RngExt;
use tailbound_feed::{Allowance, Bundle, Cell, Contributor, Outbox, Receipt, Vouch, Way};
use tailbound_history::Life;
use tailbound_model::{HostName, Incarnation, JobId, Mono, Quantile, Target};
use tailbound_sketch::{Recorder, Series};

use crate::{
    truth::{PER_TASK, Truth},
    world::{Io, JOBS, Packet, Plant},
};

pub const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(25) };

pub fn requests(count: u64, millis: u64) -> Series {
    let mut recorder = Recorder::new(&[TARGET]);
    recorder.record_many(Duration::from_millis(millis), false, count);
    Series::of_spans(recorder.summary())
}

/// A delta that closes `second` and holds nothing.
pub fn delta(host: &HostName, second: u64) -> Bundle {
    let name = Contributor {
        host: host.clone(),
        incarnation: Incarnation(0),
        sequence: 0,
        kept_from: 0,
        made: second + 1,
        closes: Some((second, Vec::new())),
        bad: Vec::new(),
        vouches: Vec::new(),
        holds: None,
    };
    Bundle { contributors: vec![name], ..Bundle::default() }
}

struct Task {
    /// The ledger's view, which begins earlier and ends later.
    life: Life,
    runs: Range<u64>,
}

/// Requests of an earlier second that a later delta is to bring.
struct Late {
    due: u64,
    cell: (u64, JobId),
    count: u64,
    vouches: bool,
}

/// A delta that the outbox holds.
struct Held {
    name: (Incarnation, u64),
    closes: u64,
    requests: Vec<((u64, JobId), u64)>,
}

/// A time in which a host may send only so many deltas a second, besides those that are over their target.
#[derive(Clone, Copy)]
pub struct Overload {
    pub until: Mono,
    pub limit: f32,
    /// Of so many seconds, all but one are bad.
    pub good_every: u64,
    /// Whether its agent never crashes, so that one start has all the gaps.
    pub spares_agent: bool,
}

pub struct Host {
    pub name: HostName,
    pub relay: usize,
    pub cut_until: Mono,
    /// It can send, but hears no receipt.
    pub deaf_until: Mono,
    pub overload: Option<Overload>,
    allowance: Allowance,
    down_until: Mono,
    max_bytes: usize,
    tasks: Vec<Task>,
    outbox: Option<Outbox>,
    spilled: Vec<(Incarnation, Vec<u8>)>,
    held: Vec<Held>,
    late: Vec<Late>,
    /// The last second that an agent closed.
    closed: u64,
}

impl Host {
    pub fn new(index: usize, max_bytes: usize) -> Self {
        Self {
            name: format!("host-{index}").parse().unwrap(),
            relay: index % crate::world::RELAYS,
            cut_until: Mono(0),
            deaf_until: Mono(0),
            overload: None,
            allowance: Allowance::default(),
            down_until: Mono(0),
            max_bytes,
            tasks: Vec::new(),
            outbox: None,
            spilled: Vec::new(),
            held: Vec::new(),
            late: Vec::new(),
            closed: 0,
        }
    }

    /// What the ledger has of it.
    pub fn lives(&self, forgotten_before: u64) -> impl Iterator<Item = Life> {
        let all = self.tasks.iter().map(|task| task.life.clone());
        all.filter(move |life| life.seconds.end > forgotten_before)
    }

    /// No agent can report these seconds whole, nor those beside them.
    fn doubt(seconds: Range<u64>, truth: &mut Truth) {
        for (second, job) in
            (seconds.start - 2..seconds.end + 1).flat_map(|it| JOBS.map(|job| (it, job)))
        {
            truth.at(job, second).doubtful += 1;
        }
    }

    pub fn crash(&mut self, until: Mono, keeps_its_disk: bool, truth: &mut Truth) {
        self.down_until = until;
        if let Some(outbox) = self.outbox.take() {
            self.spilled =
                outbox.unconfirmed().map(|(start, _, delta)| (start, delta.to_vec())).collect();
            self.late.clear();
            Self::doubt(self.closed..self.closed + 1, truth);
        }
        if !keeps_its_disk {
            self.spilled.clear();
            self.note_dropped(&[], truth);
        }
    }

    /// The outbox has dropped all but the deltas that are `left`.
    fn note_dropped(&mut self, left: &[(Incarnation, u64)], truth: &mut Truth) {
        for Held { closes, requests, .. } in self.held.extract_if(.., |it| !left.contains(&it.name))
        {
            requests
                .into_iter()
                .for_each(|((second, job), it)| truth.at(job, second).dropped += it);
            Self::doubt(closes..closes + 1, truth);
        }
    }

    /// Tasks are granted, start, end and are released, each a little after the last.
    fn churn(&mut self, io: &mut Io, second: u64) {
        let running = self.tasks.iter().filter(|task| task.runs.end > second).count();
        if io.random.random_bool(if running < 2 { 0.3 } else { 0.02 }) {
            let (job, start) = (JOBS[io.random.random_range(0..JOBS.len())], second + 1);
            let first = start + io.random.random_range(0..3);
            let longest = [3, 20, 200][io.random.random_range(0..3)];
            let runs = first..first + io.random.random_range(1..longest);
            self.tasks.push(Task { life: Life { job, seconds: start..u64::MAX }, runs });
        }
        for task in
            self.tasks.iter_mut().filter(|it| it.runs.end <= second && io.now >= self.cut_until)
        {
            task.life.seconds.end = task.life.seconds.end.min(second + 1);
        }
    }

    /// `second` has just ended.
    pub fn close(&mut self, io: &mut Io, second: u64, truth: &mut Truth) {
        self.churn(io, second);
        let running = self.tasks.iter().filter(|task| task.runs.contains(&second));
        let jobs = Vec::from_iter(running.map(|task| task.life.job));
        jobs.iter().for_each(|job| truth.at(*job, second).served += PER_TASK);
        if self.outbox.is_none() {
            Self::doubt(second..second + 1, truth);
        }
        if io.now < self.down_until {
            return;
        }
        let is_first = self.outbox.is_none();
        let mut outbox = self.outbox.take().unwrap_or_else(|| {
            let mut outbox = Outbox::new(Incarnation(io.random.random()), self.max_bytes);
            for start in mem::take(&mut self.spilled).chunk_by(|a, b| a.0 == b.0) {
                outbox.inherit(start[0].0, start.iter().map(|it| &it.1[..]));
            }
            outbox
        });
        // A new agent may never learn of a task that served into its first second.
        let seen = jobs.into_iter().filter(|_| !is_first || io.random.random_bool(0.5));
        let bundle = self.measure(Vec::from_iter(seen), io, second);
        let counts = bundle.cells.iter().map(|(key, it)| (*key, it.series.requests().count()));
        let requests = Vec::from_iter(counts);
        outbox.push(io.now, bundle, None);
        let (start, sequence, _) = outbox.unconfirmed().last().unwrap();
        requests.iter().for_each(|((second, job), count)| truth.at(*job, *second).made += count);
        self.held.push(Held { name: (start, sequence), closes: second, requests });
        self.note_dropped(&Vec::from_iter(outbox.unconfirmed().map(|it| (it.0, it.1))), truth);
        (self.outbox, self.closed) = (Some(outbox), second);
        self.send_what_is_due(io);
    }

    /// Some tasks are vouched for at once, though the next delta may bring a last request. Others are two deltas later.
    fn measure(&mut self, jobs: Vec<JobId>, io: &mut Io, second: u64) -> Bundle {
        let mut bundle = delta(&self.name, second);
        let is_bad = self.overload.is_some_and(|it| !second.is_multiple_of(it.good_every));
        let mut add = |key, count, tasks, measured| {
            let cell: &mut Cell = bundle.cells.entry(key).or_default();
            cell.series.merge(&requests(count, if is_bad { 90 } else { 3 }));
            (cell.tasks, cell.measured) = (cell.tasks + tasks, cell.measured + measured);
        };
        for late in self.late.extract_if(.., |late| late.due == second) {
            let (second, job) = late.cell;
            let vouch = Vouch { second, job, measured: 1000, spans_measured: 1000 };
            bundle.contributors[0].vouches.extend(late.vouches.then_some(vouch));
            add(late.cell, late.count, 0, 0);
        }
        for job in jobs {
            let (cell, is_slow) = ((second, job), io.random.random_bool(0.3));
            let next = if is_slow { 6 } else { io.random.random_range(0..=1) };
            add(cell, PER_TASK - next - 3 * u64::from(is_slow), 1, 1000 * u64::from(!is_slow));
            self.late.push(Late { due: second + 1, cell, count: next, vouches: false });
            self.late.extend(is_slow.then_some(Late {
                due: second + 2,
                cell,
                count: 3,
                vouches: true,
            }));
        }
        bundle
    }

    fn send_what_is_due(&mut self, io: &mut Io) {
        let limit = self.overload.filter(|it| io.now < it.until).map(|it| it.limit);
        self.allowance.refill(io.now, limit);
        let due = self.outbox.as_mut().map(|outbox| outbox.poll(io.now, &mut self.allowance));
        for (way, mut bundle) in due.into_iter().flatten() {
            if way != Way::New {
                io.note(if way == Way::Alone { "a resend alone" } else { "a resend" });
                if io.plant == Some(Plant::RenamesResends) {
                    bundle.contributors[0].incarnation = Incarnation(io.random.random());
                }
            }
            if io.now >= self.cut_until {
                io.send(Packet::ToRelay(self.relay, way, bundle));
            }
        }
    }

    pub fn handle_receipt(&mut self, io: &mut Io, receipt: &Receipt, truth: &mut Truth) {
        let hears = io.now >= self.cut_until.max(self.deaf_until);
        let Some(outbox) = self.outbox.as_mut().filter(|_| hears) else { return };
        outbox.handle_receipt(receipt.heard, &receipt.done);
        self.held.retain(|Held { name: (start, sequence), requests, .. }| {
            let is_done =
                receipt.done.iter().any(|(it, done)| it == start && done.contains(*sequence));
            for ((second, job), count) in requests.iter().filter(|_| is_done) {
                truth.at(*job, *second).confirmed += count;
            }
            !is_done
        });
        self.send_what_is_due(io);
    }
}
