//! A host's sketch deltas, kept until every replica has them on its disk.

use std::{
    collections::{BTreeMap, VecDeque},
    iter, mem,
    ops::Range,
    time::Duration,
};

use tailbound_model::{HostName, Incarnation, Mono};

use super::{
    allowance::Allowance,
    inherited::{Spill, Unsent},
    lived::Lived,
    replicas::Replicas,
    resends::{FULL_BURST, RESEND_AFTER},
};
use crate::{
    ALL_BATCH, Attempts, Bundle, Cell, Contributor, FleetClock, FleetTime, JobWindow, Up, Vouch,
    bundle::MAX_AHEAD_SECONDS, callee_of, relay::BACKLOG_HELD,
};

/// How long a host keeps its windows for a server that lacks them: as long as a server would.
pub(crate) const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// Beyond this the oldest go sooner, and coverage says so.
const MAX_BYTES: usize = 16 << 20;
/// The same for a host that shares its process with thousands.
pub(super) const FEW_BYTES: usize = 1 << 20;
/// Older deltas go up only as resends, which are paced by what each replica can take.
const MERGEABLE: Duration = Duration::from_secs(300);
/// No floor is ordered for an older window.
const JUDGED_WITHIN: Duration = Duration::from_secs(5);
/// A replica that is silent for longer is sent nothing of its own.
const LISTENING: Duration = Duration::from_secs(1);
/// A little over the time between a replica's checkpoints.
const ASK_AFTER: Duration = Duration::from_secs(6);
/// By this age an idle host has asked twice for a delta's receipt.
const WRITTEN_WITHIN: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(super) struct Delta {
    sequence: u64,
    /// Its bundle, which takes about half the room when it is encoded.
    encoded: Box<[u8]>,
    made: Mono,
    sent: Option<Mono>,
    /// Whether it could be part of a service-wide breach, and so may not be put off.
    is_over_target: bool,
    /// The host's own clock, if that dated it because fleet time was not known yet.
    guessed: Option<FleetTime>,
}

impl Delta {
    fn of(bundle: &Bundle, made: Mono, sent: Option<Mono>) -> Self {
        let encoded = tailbound_codec::encode(bundle).into();
        Self {
            sequence: bundle.contributors[0].sequence,
            encoded,
            made,
            sent,
            is_over_target: bundle.cells.values().any(Cell::is_over_target),
            guessed: None,
        }
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.encoded.len()
    }

    fn bundle(&self) -> Bundle {
        tailbound_codec::decode(&self.encoded).expect("a bundle decodes as it was encoded")
    }

    fn is_overdue(&self, now: Mono, is_relay_large: bool) -> bool {
        // Each of two levels of relays may hold one that was put off, and large ones are slower with any.
        let was_put_off = self.sent.is_some_and(|sent| sent.since(self.made) > BACKLOG_HELD);
        let held = if was_put_off || is_relay_large { 2 * BACKLOG_HELD } else { Duration::ZERO };
        now >= self.sent.unwrap_or(self.made + MERGEABLE) + RESEND_AFTER + held
    }
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    deltas: VecDeque<Delta>,
    /// The newest delta until the next poll, so that a sound host decodes nothing.
    newest: Option<Bundle>,
    bytes: usize,
    /// A lower limit in place of [`MAX_BYTES`].
    pub max_bytes: Option<usize>,
    /// See [`crate::Load::is_large`].
    pub is_relay_large: bool,
    last_sequence: u64,
    pub lived: Lived,
    /// Whether any delta still has a guessed date.
    has_guessed: bool,
    /// The delta after the last that listed tasks.
    first_idle: u64,
    /// By the second in which they ended, until the next delta takes them.
    pub attempts: BTreeMap<u64, Attempts>,
    /// The sequence up to which at least one replica has the deltas.
    delivered: u64,
    /// And up to which all have had them.
    counted: u64,
    /// Deltas that were let go of before any replica had them.
    pub dropped: u64,
}

impl Outbox {
    /// One that only resends `bundles`.
    pub fn of(bundles: Vec<Bundle>) -> Self {
        let deltas =
            VecDeque::from_iter(bundles.iter().map(|it| Delta::of(it, Mono(0), Some(Mono(0)))));
        Self { bytes: deltas.iter().map(Delta::bytes).sum(), deltas, ..Self::default() }
    }

    /// See [`super::HostFeed::spill`]. Every server has the deltas up to `counted`.
    pub fn spill(&self, late_before: Mono, counted: u64, saved: u64) -> Option<Spill> {
        let after = |sequence| {
            self.deltas.range(self.deltas.partition_point(|it| it.sequence <= sequence)..)
        };
        let afresh = self.deltas.front().is_none_or(|first| first.sequence > saved);
        if after(counted).next().is_none_or(|lacked| lacked.made > late_before) {
            return (afresh && saved > 0).then(|| Spill { afresh, deltas: Vec::new(), through: 0 });
        }
        let deltas = Vec::from_iter(after(saved).map(|delta| Unsent(delta.encoded.clone())));
        (!deltas.is_empty()).then_some(Spill { afresh, deltas, through: self.last_sequence })
    }

    /// Whether some replica has gone past its checkpoints without writing a delta, as on a full disk.
    pub fn is_long_unwritten(&self, now: Mono) -> bool {
        self.deltas.front().is_some_and(|oldest| now.since(oldest.made) > WRITTEN_WITHIN)
    }

    /// Whether every delta has reached at least one replica.
    pub fn is_delivered(&self) -> bool {
        self.delivered >= self.last_sequence
    }

    pub fn len(&self) -> usize {
        self.deltas.len()
    }

    pub fn push(
        &mut self,
        (now, clock): (Mono, &FleetClock),
        (host, incarnation): (&HostName, Incarnation),
        closed: Option<u64>,
        windows: Vec<JobWindow>,
        resending: Vec<(Incarnation, Range<u64>)>,
    ) {
        if let Some(second) = closed.filter(|_| clock.learned().is_some()) {
            self.lived.close(second);
        }
        // Until a replica knows that the host's last tasks are gone, it expects them in every second.
        // They may be those of an earlier start.
        let expected = closed.is_some() && self.counted < self.first_idle.max(1);
        if windows.is_empty() && self.attempts.is_empty() && !expected {
            return;
        }
        let (mut bundle, mut roster, mut vouches) = (Bundle::default(), Vec::new(), Vec::new());
        for JobWindow { job, second, series, tasks, measured, spans_measured } in windows {
            if closed == Some(second) {
                roster.extend(iter::repeat_n(job, tasks as usize));
            }
            let tasks = u64::from(tasks);
            let shares = [measured, spans_measured].map(|share| (share * 1000.0).round() as u64);
            let shares = if self.lived.is_repeated(second) { [0, 0] } else { shares };
            if tasks == 0 && shares != [0, 0] {
                let [measured, spans_measured] = shares;
                vouches.push(Vouch { second, job, measured, spans_measured });
            }
            if tasks > 0 || !series.is_empty() {
                let [measured, spans_measured] = shares.map(|share| share.min(tasks * 1000));
                let mut cell = Cell { series, tasks, measured, spans_measured, ..Cell::default() };
                if callee_of(job).is_some() && cell.is_bad() {
                    cell.worst_caller = cell.series.requests().tallies().into();
                }
                bundle.add((second, job), cell);
            }
        }
        for (second, attempts) in mem::take(&mut self.attempts) {
            bundle.add((second, ALL_BATCH), Cell { attempts, ..Cell::default() });
        }
        self.last_sequence += 1;
        if !roster.is_empty() {
            self.first_idle = self.last_sequence + 1;
        }
        // Throttling a caller's host does nothing for the job that it calls.
        let bad =
            bundle.cells.iter().filter(|(key, cell)| callee_of(key.1).is_none() && cell.is_bad());
        let name = Contributor {
            host: host.clone(),
            incarnation,
            sequence: self.last_sequence,
            kept_from: 0,
            made: clock.time().second(now),
            closes: closed.map(|second| (second, roster)),
            bad: bad.map(|(key, _)| *key).collect(),
            vouches,
        };
        bundle.contributors.push(name);
        bundle.resending = resending;
        bundle.dated = clock.learned().map_or(0, |time| time.second(now));
        // Such seconds were numbered just before fleet time stepped back.
        let present = clock.time().second(now);
        bundle.redate(|second| if second > present + MAX_AHEAD_SECONDS { present } else { second });
        let guessed = clock.learned().is_none().then(|| clock.time());
        self.has_guessed |= guessed.is_some();
        let delta = Delta { guessed, ..Delta::of(&bundle, now, None) };
        (self.bytes, self.newest) = (self.bytes + delta.bytes(), Some(bundle));
        self.deltas.push_back(delta);
        while self.bytes > self.max_bytes.unwrap_or(MAX_BYTES)
            || self.deltas.front().is_some_and(|oldest| now.since(oldest.made) > RETENTION)
        {
            self.pop();
        }
    }

    /// Corrects the deltas that were made before fleet `time` was known. Call it before they are sent.
    pub fn correct_guesses(&mut self, time: FleetTime) {
        if mem::take(&mut self.has_guessed) {
            self.newest = None;
            self.move_undated(|delta| delta.guessed.map_or(0, |it| time.seconds_ahead_of(it)));
        }
    }

    /// Dates each delta that was made without fleet time, later by the seconds that `by` gives.
    pub fn move_undated(&mut self, by: impl Fn(&Delta) -> i64) {
        for delta in &mut self.deltas {
            let (mut bundle, by) = (delta.bundle(), by(delta));
            if bundle.dated == 0 {
                bundle.redate(|second| second.saturating_add_signed(by));
                bundle.dated = bundle.contributors[0].made;
                self.bytes -= delta.bytes();
                *delta = Delta::of(&bundle, delta.made, delta.sent);
                self.bytes += delta.bytes();
            }
        }
    }

    fn pop(&mut self) {
        let Some(delta) = self.deltas.pop_front() else { return };
        self.bytes -= delta.bytes();
        self.dropped += u64::from(delta.sequence > self.delivered);
    }

    /// Sends each delta once for merging, and again, alone, to each replica that lacks it.
    ///
    /// A delta that is over a target goes whatever the `allowance`. Leaving out only those within
    /// their targets can never make a service look better than it is.
    pub fn poll(
        &mut self,
        now: Mono,
        replicas: &mut Replicas,
        allowance: &mut Allowance,
        out: &mut Vec<Up>,
    ) {
        self.delivered = self.delivered.max(replicas.counted_by_any());
        self.counted = self.counted.max(replicas.counted_by_all());
        let stored = replicas.stored_by_all();
        while self.deltas.front().is_some_and(|delta| delta.sequence <= stored) {
            self.pop();
        }
        let Some(kept_from) = self.deltas.front().map(|delta| delta.sequence) else { return };
        let stamp = |mut bundle: Bundle| {
            bundle.contributors.iter_mut().for_each(|name| name.kept_from = kept_from);
            bundle
        };

        // Newest first: after an outage the present matters most.
        let recent = self.deltas.iter_mut().rev().take_while(|it| now.since(it.made) < MERGEABLE);
        let enough = out.len() + FULL_BURST;
        for delta in recent.filter(|delta| delta.sent.is_none()) {
            let newest = self.newest.take();
            let is_pressing = delta.is_over_target && now.since(delta.made) < JUDGED_WITHIN;
            let is_free = is_pressing || newest.is_some() && allowance.covers_newest();
            if out.len() < enough && (is_free || allowance.has_credit()) {
                allowance.spend(usize::from(!is_free));
                delta.sent = Some(now);
                out.push(Up::Bundle(stamp(newest.unwrap_or_else(|| delta.bundle()))));
            }
        }
        for (&id, replica) in &mut replicas.each {
            if !allowance.has_credit()
                || now < replica.spared_until
                || now.since(replica.heard) > LISTENING
            {
                continue;
            }
            let counted = self.deltas.partition_point(|delta| delta.sequence <= replica.through);
            let overdue = self
                .deltas
                .range(counted..)
                .take(FULL_BURST)
                .take_while(|it| it.is_overdue(now, self.is_relay_large));
            let first = kept_from.max(replica.through.saturating_add(1));
            let sequences = first..first + overdue.clone().count() as u64;
            let count = replica.resends.poll(now, replica.through, sequences);
            allowance.spend(count);
            out.extend(overdue.take(count).map(|delta| Up::Resent(id, stamp(delta.bundle()))));
            // A receipt comes only in answer to a delta, so a host that has no new ones repeats its last.
            if let Some(last) = self.deltas.back()
                && replica.stored < last.sequence
                && last.sequence <= replica.through
                && now.since(last.made.max(replica.asked)) >= ASK_AFTER
            {
                replica.asked = now;
                out.push(Up::Resent(id, stamp(last.bundle())));
            }
        }
    }
}
