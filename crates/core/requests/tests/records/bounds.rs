//! Random requests meet random fates, from their packets to their records. For each target, the true
//! number of misses is at least what is counted, and at most that and all that is unknown.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tailbound_model::{Measure, Quantile, Target};
use tailbound_requests::{Limits, Meter, Span, Status, Traffic};

use crate::{
    connections::GET,
    meter::{Totals, clocks, span},
    tls::{data, handshake},
    wire::{FIN, MS, RST, START, Wire},
};

const TARGETS: [Target; 2] = [
    Target { quantile: Quantile::P50, latency: Duration::from_millis(50) },
    Target { quantile: Quantile::P99, latency: Duration::from_millis(600) },
];
const TIMES: [u32; 6] = [1, 30, 80, 300, 700, 3000];
const PIECE: usize = 16_000;

/// What the service made of a request: how many milliseconds it took, and whether it failed.
type Truth = (u32, bool);

/// One task with its agent, which ticks as time passes.
struct Host {
    wire: Wire,
    meter: Meter,
    totals: Totals,
    /// The spans, with when each is exported.
    spans: Vec<(u32, Span)>,
    now: u32,
    ticked: u32,
    /// The longest wait of the receiving thread since the last tick.
    stall: u32,
}

impl Host {
    fn wait(&mut self, millis: u32) -> u32 {
        self.now += millis;
        while self.ticked + 100 < self.now {
            self.ticked += 100;
            let receiving_wait = MS * std::mem::take(&mut self.stall);
            let traffic = Traffic { receiving_wait, ..self.wire.take(self.ticked) };
            let spans = self.spans.extract_if(.., |it| it.0 <= self.ticked).map(|it| it.1);
            let (clocks, spans) = (clocks(START + MS * self.ticked), Vec::from_iter(spans));
            self.totals.add(&self.meter.settle(clocks, Some(traffic), &spans));
        }
        self.now
    }

    /// Plays one request on a connection of its own.
    fn serve(&mut self, random: &mut SmallRng, tls: bool, lag: Option<u32>) -> Truth {
        let time = |random: &mut SmallRng| *TIMES.choose(random).unwrap();
        let before = if random.random_ratio(1, 8) { time(random) } else { 0 };
        let asked = self.wait(random.random_range(1..200) + before);
        self.stall = self.stall.max(before);
        self.wire.reopen(asked);
        for (outgoing, bytes) in handshake(b"").into_iter().filter(|_| tls) {
            _ = if outgoing { self.wire.reply(asked, bytes) } else { self.wire.ask(asked, bytes) };
        }
        self.wire.ask(asked, if tls { data(100) } else { GET.into() });
        let (mut took, fate) = (time(random), random.random_range(0..8));
        let status = match fate {
            0 => Status::BadAnswer,
            1 => Status::Error,
            _ => Status::Good,
        };
        let at = self.wait(took);
        match fate {
            2 => _ = self.wire.flag(at, true, RST),
            3 => {
                self.wire.flag(at, false, RST);
                // The service would have taken any time longer. Past every target, its client was failed.
                let would_take = took + time(random);
                return (before + would_take, took > 600);
            }
            _ => took += self.reply(random, tls, status == Status::BadAnswer),
        }
        // The span begins after any queue, and a request may be shed before it.
        let is_shed = status == Status::BadAnswer && random.random();
        let handled = MS * (self.now - asked) / random.random_range(1..4);
        let export = lag.map(|lag| (self.now + lag, span(START + MS * self.now, handled, status)));
        self.spans.extend(export.filter(|_| !is_shed));
        let is_failure = fate == 2 || status == Status::BadAnswer;
        (before + took, is_failure || status == Status::Error && lag.is_some())
    }

    /// Sends a reply in pieces, and gives the time for which the service paused between them.
    fn reply(&mut self, random: &mut SmallRng, tls: bool, fails: bool) -> u32 {
        let (pieces, mut paused) = (random.random_range(0..5), 0);
        let status = if fails { 500 } else { 200 };
        let head = format!("HTTP/1.1 {status} So\r\nContent-Length: {}\r\n\r\n", pieces * PIECE);
        self.wire.reply(self.now, if tls { data(40) } else { head.into() });
        for piece in 0..pieces {
            let (gap, is_readers) = ([0, 41, 120, 400][random.random_range(0..4)], random.random());
            if is_readers && piece > 0 {
                self.wire.acknowledge(self.now, false, 0);
                let at = self.wait(gap);
                (self.wire.windows[0], self.wire.clock) = (u16::MAX, at);
            } else {
                // An acknowledgement comes at once, or is delayed until just before the next piece.
                self.wire.clock = self.now + if random.random() { gap.min(40) } else { 0 };
                self.wait(gap);
                paused += gap;
            }
            self.wire.reply(self.now, if tls { data(PIECE) } else { vec![0; PIECE] });
        }
        self.wire.flag(self.now, true, FIN);
        paused
    }
}

fn check(seed: u64) -> Totals {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (tls, lag) = (random.random(), *[None, Some(50), Some(5000)].choose(random).unwrap());
    let mut wire = Wire::open();
    wire.promise(Limits::of(&TARGETS));
    let meter = Meter::new(&TARGETS, Measure::Requests);
    let (totals, spans) = Default::default();
    let mut host = Host { wire, meter, totals, spans, now: 0, ticked: 0, stall: 0 };
    let requests = 0..random.random_range(1..8);
    let truths = Vec::from_iter(requests.map(|_| host.serve(random, tls, lag)));
    host.wait(40_000);
    let Totals { requests, unread, unseen, abandoned, .. } = &host.totals;
    assert_eq!(requests.count() + unseen + abandoned, truths.len() as u64, "seed {seed}");
    for target in TARGETS {
        let misses = truths.iter().filter(|&&(took, failed)| failed || MS * took > target.latency);
        let (judged, least) = requests.tally(target).map_or((0, 0), |it| (it.judged, it.missed));
        let bounds = least..=least + requests.count() - judged + unread + unseen;
        assert!(
            bounds.contains(&(misses.count() as u64)),
            "seed {seed}: {target}, {bounds:?}, {truths:?}"
        );
    }
    host.totals
}

#[test]
fn the_truth_always_lies_within_the_bounds() {
    let (mut requests, mut unsure) = (0, 0);
    for totals in (0..10_000).map(check) {
        (requests, unsure) = (requests + totals.requests.count(), unsure + totals.unsure);
    }
    // Calling everything unknown would be within the bounds too.
    assert!(unsure < requests / 3, "{unsure} of {requests}");
}

/// The records and verdicts of what `script` sends, by tick, with the two targets.
fn judged(seconds: u32, mut script: impl FnMut(&mut Wire, u32)) -> Totals {
    let (mut wire, mut totals) = (Wire::open(), Totals::default());
    let mut meter = Meter::new(&TARGETS, Measure::Requests);
    wire.promise(Limits::of(&TARGETS));
    for at in (0..1000 * seconds).step_by(100) {
        script(&mut wire, at);
        totals.add(&meter.settle(clocks(START + MS * (at + 99)), Some(wire.take(at + 99)), &[]));
    }
    totals
}

fn tallies(summary: &tailbound_sketch::Summary) -> [(u64, u64); 2] {
    TARGETS.map(|target| summary.tally(target).map_or((0, 0), |it| (it.judged, it.missed)))
}

#[test]
fn a_cancel_between_two_targets_misses_the_tighter_and_is_unknown_for_the_looser() {
    let cancelled = |after| {
        judged(3, |wire, at| match at {
            0 => _ = wire.ask(0, GET),
            _ if at == after => _ = wire.flag(at, false, RST),
            _ => {}
        })
    };
    let (early, late) = (cancelled(200), cancelled(900));
    assert_eq!((tallies(&early.requests), early.unsure), ([(1, 1), (0, 0)], 1));
    assert_eq!((tallies(&early.verdicts), early.requests.errors()), ([(1, 1), (1, 0)], 0));
    assert_eq!((tallies(&late.requests), late.requests.errors()), ([(1, 1); 2], 1));
}

#[test]
fn a_stall_misses_each_target_as_soon_as_that_has_passed() {
    let stalled = judged(1, |wire, at| _ = wire.reopen(at).ask(at, GET));
    assert_eq!(tallies(&stalled.verdicts).map(|(_, missed)| missed), [10, 4]);
    assert!(stalled.requests.is_empty());
}
