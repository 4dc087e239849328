//! A host's sketch deltas, kept until every replica has counted them.

use std::{collections::VecDeque, iter, time::Duration};

use tailbound_model::{HostName, Incarnation, Mono};

use super::{
    replicas::Replicas,
    resends::{FULL_BURST, RESEND_AFTER},
};
use crate::{Bundle, Cell, Contributor, JobWindow, Up, Vouch};

/// How long a host keeps its windows for a server that lacks them. After that, coverage says so.
pub(crate) const RETENTION: Duration = Duration::from_secs(300);
/// About 8 MiB: the whole retention for a host with 60 services.
const MAX_CELLS: usize = 20_000;
/// A replica that is silent for longer is sent nothing of its own.
const LISTENING: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Delta {
    name: Contributor,
    bundle: Bundle,
    made: Mono,
    sent: Option<Mono>,
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    deltas: VecDeque<Delta>,
    cells: usize,
    last_sequence: u64,
    had_tasks: bool,
    /// The sequence up to which at least one replica has the deltas.
    delivered: u64,
    /// Deltas that were let go of before any replica had them.
    pub dropped: u64,
}

impl Outbox {
    /// Whether every delta has reached at least one replica.
    pub fn is_delivered(&self) -> bool {
        self.delivered >= self.last_sequence
    }

    pub fn len(&self) -> usize {
        self.deltas.len()
    }

    /// `made` is `now` as a fleet second.
    pub fn push(
        &mut self,
        (now, made): (Mono, u64),
        (host, incarnation): (&HostName, Incarnation),
        closed: Option<u64>,
        windows: Vec<JobWindow>,
    ) {
        // One empty delta tells the replicas to stop expecting this host's last tasks.
        if windows.is_empty() && !(closed.is_some() && self.had_tasks) {
            return;
        }
        let (mut bundle, mut roster, mut vouches) = (Bundle::default(), Vec::new(), Vec::new());
        for JobWindow { job, second, sketch, tasks, measured } in windows {
            if closed == Some(second) {
                roster.extend(iter::repeat_n(job, tasks as usize));
            }
            let (tasks, measured) = (u64::from(tasks), (measured * 1000.0).round() as u64);
            if tasks == 0 && measured > 0 {
                vouches.push(Vouch { second, job, measured });
            }
            if tasks > 0 || !sketch.is_empty() {
                bundle.add(
                    (second, job),
                    Cell { sketch, tasks, measured: measured.min(tasks * 1000) },
                );
            }
        }
        if closed.is_some() {
            self.had_tasks = !roster.is_empty();
        }
        self.last_sequence += 1;
        let bad = bundle.cells.iter().filter(|(_, cell)| cell.is_bad());
        let name = Contributor {
            host: host.clone(),
            incarnation,
            sequence: self.last_sequence,
            kept_from: 0,
            made,
            closes: closed.map(|second| (second, roster)),
            bad: bad.map(|(key, _)| *key).collect(),
            vouches,
        };
        self.cells += bundle.cells.len();
        self.deltas.push_back(Delta { name, bundle, made: now, sent: None });
        while self.cells > MAX_CELLS
            || self.deltas.front().is_some_and(|oldest| now.since(oldest.made) > RETENTION)
        {
            self.pop();
        }
    }

    fn pop(&mut self) {
        let Some(delta) = self.deltas.pop_front() else { return };
        self.cells -= delta.bundle.cells.len();
        self.dropped += u64::from(delta.name.sequence > self.delivered);
    }

    /// Sends each delta once for merging, and again, alone, to each replica that lacks it.
    pub fn poll(&mut self, now: Mono, replicas: &mut Replicas, out: &mut Vec<Up>) {
        self.delivered = self.delivered.max(replicas.counted_by_any());
        let counted = replicas.counted_by_all();
        while self.deltas.front().is_some_and(|delta| delta.name.sequence <= counted) {
            self.pop();
        }
        let Some(kept_from) = self.deltas.front().map(|delta| delta.name.sequence) else { return };
        let wrap = |delta: &Delta| Bundle {
            contributors: vec![Contributor { kept_from, ..delta.name.clone() }],
            cells: delta.bundle.cells.clone(),
        };

        // Newest first: after an outage the present matters most.
        let unsent = self.deltas.iter_mut().rev().filter(|delta| delta.sent.is_none());
        for delta in unsent.take(FULL_BURST) {
            delta.sent = Some(now);
            out.push(Up::Bundle(wrap(delta)));
        }
        for (&id, replica) in &mut replicas.each {
            if replica.filling || now.since(replica.heard) > LISTENING {
                continue;
            }
            let lacking = self.deltas.iter().filter(|delta| delta.name.sequence > replica.through);
            let overdue = |delta: &&Delta| delta.sent.is_some_and(|at| now >= at + RESEND_AFTER);
            let overdue = lacking.take_while(overdue);
            let first = kept_from.max(replica.through.saturating_add(1));
            let sequences = first..first + overdue.clone().count() as u64;
            let count = replica.resends.poll(now, replica.through, sequences);
            out.extend(overdue.take(count).map(|delta| Up::Resent(id, wrap(delta))));
        }
    }
}
