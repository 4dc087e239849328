//! The bulk lane at a replica: every service's merged latency, and how much of it is known.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tailbound_model::{HostName, Incarnation, JobId, Mono};
use tailbound_sketch::{Series, Which};

use super::{
    admission::Admission,
    breach::Breaches,
    refill::{Comparison, Meanwhile, Snapshot},
    rosters::Running,
    store::{Excerpt, Window},
};
use crate::{
    Beacon, Bundle, Cell, Contributor, Down, FloorOrder, Progress, ToHost, Vouch, WindowQuery,
};

/// By this many seconds after its start, a window lacks only what was lost or is very late.
const SETTLE_SECONDS: u64 = 4;
/// After a pause or a step of fleet time, no more than this many seconds are marked as missing.
const MAX_CATCH_UP_SECONDS: u64 = 600;
/// Windows further ahead come from a host with a wrong clock that has not heard a beacon yet.
const MAX_AHEAD_SECONDS: u64 = 30;
/// A replica that has just started hears from every host within this time.
const STARTING_SECONDS: u64 = 30;
/// A job's totals are dropped when it has had no tasks for this long.
const TOTALS_SECONDS: u64 = 600;
/// A replica that falls behind again and again may be overloaded, and copies would add to that.
const COPY_INTERVAL: Duration = Duration::from_secs(20);
/// A slow copy is followed by a rest this many times as long, in which resends can do their work.
const REST_PER_COPY: u32 = 10;
const LONGEST_REST: Duration = Duration::from_secs(120);

/// Figures about a [`History`], for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryCounts {
    /// Requests left out because their window lay in the future.
    pub misdated_requests: u64,
    /// Times that a peer's history was adopted.
    pub refills: u64,
    /// About how much memory the windows take.
    pub bytes: usize,
}

/// One replica's latency history.
#[derive(Debug)]
pub struct History {
    replica: Incarnation,
    /// The fleet second in which it began, until it has copied a peer's history.
    began: Option<u64>,
    /// Whether the ledger had tasks running when it began.
    inherited: bool,
    state: Snapshot,
    /// What the ledger adds to the rosters, from each of the latest seconds on.
    running: BTreeMap<u64, Running>,
    breaches: Breaches,
    comparison: Comparison,
    /// Whether a peer's history is on its way.
    copying: bool,
    meanwhile: Meanwhile,
    /// No copy begins before this.
    next_copy: Mono,
    /// When the last copy began, until its rest has been set.
    copy_began: Option<Mono>,
    /// The deltas that the peer had counted when it was chosen for the copy under way.
    offered: u64,
    /// Each job's requests since this replica started, with the last second that added to them.
    /// They are not copied from a peer, since a counter must neither leap nor fall.
    totals: BTreeMap<JobId, (Series, u64)>,
    totalled: u64,
    /// The deltas of the histories that copies have replaced. A copy may lack some, which then come
    /// again but are in the totals already.
    replaced: Admission,
    /// The last second that was totalled from those histories.
    totalled_from_replaced: u64,
    counts: HistoryCounts,
}

impl History {
    /// An empty history, begun in fleet second `now_second`.
    pub fn new(replica: Incarnation, now_second: u64) -> Self {
        let settled = now_second.saturating_sub(SETTLE_SECONDS);
        Self {
            replica,
            began: Some(now_second),
            state: Snapshot { settled, ..Snapshot::default() },
            inherited: false,
            running: BTreeMap::new(),
            breaches: Breaches::default(),
            comparison: Comparison::default(),
            copying: false,
            meanwhile: Meanwhile::default(),
            next_copy: Mono(0),
            copy_began: None,
            offered: 0,
            totals: BTreeMap::new(),
            totalled: settled,
            replaced: Admission::default(),
            totalled_from_replaced: 0,
            counts: HistoryCounts::default(),
        }
    }

    /// Counts a bundle unless any of it has been counted, and yields receipts for its hosts.
    pub fn handle_bundle(&mut self, now_second: u64, bundle: Bundle) -> Vec<Down> {
        let contributors = &bundle.contributors;
        let skipped = self.state.admission.skipped;
        let has_a_past = |one: &Contributor| {
            one.sequence > SETTLE_SECONDS && !self.state.rosters.knows(&one.host)
        };
        let stranger = contributors.iter().any(has_a_past);
        let vouches = self.state.admission.admit(now_second, contributors);
        let receipt = |one: &Contributor| {
            let (replica, through) = (self.replica, self.state.admission.through(one));
            Down::Host(one.host.clone(), one.incarnation, ToHost::Receipt { replica, through })
        };
        let receipts = contributors.iter().filter(|_| !self.is_filling()).map(receipt).collect();
        let Some(vouches) = vouches else { return receipts };
        if self.copying {
            self.meanwhile.push(&bundle);
        }
        let Bundle { contributors, cells } = bundle;

        // Hosts were reporting before they heard of this replica, and it cannot tell how much.
        if let Some(began) = self.began
            && (stranger || self.state.admission.skipped > skipped)
        {
            let until = if now_second < began + STARTING_SECONDS { now_second } else { began };
            self.state.store.blind_until = self.state.store.blind_until.max(until);
        }
        let repeated = contributors.iter().any(|one| self.replaced.knows(one));
        let horizon = now_second + MAX_AHEAD_SECONDS;
        for Contributor { host, incarnation, closes, bad, .. } in contributors {
            bad.into_iter().for_each(|window| self.breaches.handle_bad(window, &host));
            if let Some((second, jobs)) = closes.filter(|(second, _)| *second <= horizon)
                && let Some((last, jobs)) =
                    self.state.rosters.handle_closed((&host, incarnation), second, jobs)
            {
                let store = &mut self.state.store;
                jobs.into_iter().for_each(|job| store.entry(last, job).cell.doubt_one_task());
            }
        }
        let vouches = vouches.into_iter().filter(|it| it.second <= horizon);
        for Vouch { second, job, measured, spans_measured } in vouches {
            self.add(second, job, &Cell { measured, spans_measured, ..Cell::default() });
        }
        for ((second, job), cell) in cells {
            if second > horizon {
                let misdated = &mut self.counts.misdated_requests;
                *misdated = misdated.saturating_add(if repeated {
                    0
                } else {
                    cell.series.requests().count()
                });
                continue;
            }
            self.add(second, job, &cell);
            if second <= self.totalled && !(repeated && second <= self.totalled_from_replaced) {
                let (total, last) = self.totals.entry(job).or_default();
                total.merge(&cell.series);
                *last = self.totalled;
            }
        }
        receipts
    }

    fn add(&mut self, second: u64, job: JobId, cell: &Cell) {
        if !self.state.store.has_dropped(second) {
            self.state.store.entry(second, job).cell.merge(cell);
        }
    }

    /// Takes each host that the ledger has, with the job of every measured task that runs there, so
    /// that tasks are missed even if their host has never told of them. Call it once a second.
    pub fn handle_ledger<'a>(
        &mut self,
        now_second: u64,
        hosts: impl Iterator<Item = (&'a HostName, impl Iterator<Item = JobId>)>,
    ) {
        let running = self.state.rosters.sift(now_second, hosts);
        if self.running.is_empty() && !running.is_empty() && self.began.is_some() {
            (self.inherited, self.state.store.blind_until) = (true, now_second + 1);
        }
        self.running.insert(now_second + 1, running);
        while self.running.keys().nth(1).is_some_and(|from| *from <= self.state.settled) {
            self.running.pop_first();
        }
    }

    /// Settles old windows, and yields the floors to order. Call it a few times a second.
    pub fn poll(&mut self, now_second: u64) -> Vec<(HostName, FloorOrder)> {
        if !self.copying {
            for bundle in self.meanwhile.take_some() {
                self.handle_bundle(now_second, bundle);
            }
        }
        let filling = self.is_filling();
        let Snapshot { admission, rosters, store, settled } = &mut self.state;
        let due = now_second.saturating_sub(SETTLE_SECONDS);
        if due != *settled {
            for second in (*settled).max(due.saturating_sub(MAX_CATCH_UP_SECONDS)) + 1..=due {
                for (job, absent) in rosters.absent(second, running_in(&self.running, second)) {
                    let stored = store.entry(second, job);
                    stored.expected = stored.cell.tasks.saturating_add(absent);
                }
                rosters.sweep(second);
            }
            *settled = due;
            if store.blind_until > 0 && !self.inherited && admission.is_whole() {
                store.blind_until = 0;
            }
            admission.sweep(now_second);
            self.replaced.sweep(now_second);
            store.trim(due);
        }
        // A second that has begun but has no data must show as unmeasured, not as absent.
        for second in due + 1..now_second {
            store.slices.entry(second).or_default();
        }
        let orders = self.breaches.poll(now_second, store, rosters);
        if !filling && due > self.totalled {
            self.add_to_totals(due);
        }
        orders.into_iter().collect()
    }

    fn add_to_totals(&mut self, due: u64) {
        for (&second, slice) in self.state.store.slices.range(self.totalled + 1..=due) {
            for (job, stored) in slice.cells() {
                let (total, last) = self.totals.entry(job).or_default();
                total.merge(&stored.cell.series);
                *last = second;
            }
        }
        self.totalled = due;
        self.totals.retain(|_, (_, last)| *last + TOTALS_SECONDS > due);
    }

    /// A job's requests, as [`History::windows`] gives them.
    pub fn latency(&self, job: JobId, range: Range<u64>, step: u64) -> Vec<Window> {
        let Range { start: from, end: to } = range;
        self.windows(WindowQuery { job, from, to, step, which: Which::Requests })
    }

    /// A job's windows, counted from the start of the range. Those in which it had no tasks are left out.
    pub fn windows(&self, query: WindowQuery) -> Vec<Window> {
        let WindowQuery { job, from, to, step, which } = query;
        let tasks = self.state.rosters.tasks(job);
        // Before a job's first report it is not known to have had any tasks.
        let settled = self.state.settled;
        let began = (settled..settled + 2 * SETTLE_SECONDS)
            .find(|second| self.state.store.get(*second, job).is_some());
        let unsettled = |second: u64| {
            if second <= settled {
                return 0;
            }
            let unlisted = self.state.rosters.unlisted(second, running_in(&self.running, second));
            let listed = if began.is_some_and(|began| second >= began) { tasks } else { 0 };
            listed + unlisted.into_iter().filter(|other| *other == job).count() as u64
        };
        self.state.store.query((job, which), from..to, step.max(1), unsettled)
    }

    /// Whether a host's part of the job's windows in `range` is overdue, so that a peer may have it.
    pub fn lacks(&self, job: JobId, range: Range<u64>) -> bool {
        self.state.store.lacks(job, range)
    }

    /// Every job's requests in some of the newest seconds.
    pub fn excerpt(&self, seconds: Range<u64>) -> Excerpt {
        self.state.store.excerpt(seconds)
    }

    /// Each job's requests since this replica started, up to a few seconds ago.
    pub fn totals(&self) -> Vec<(JobId, Series)> {
        self.totals.iter().map(|(job, (total, _))| (*job, total.clone())).collect()
    }

    /// Stops expecting the tasks of a host that an operator has removed.
    pub fn forget(&mut self, host: &HostName) {
        self.state.rosters.forget(host);
    }

    /// For this replica's beacons.
    pub fn progress(&self) -> Progress {
        let Admission { admitted, skipped, .. } = self.state.admission;
        Progress { admitted, skipped, filling: self.is_filling() }
    }

    /// From the choice of a peer until its history has been given all that came meanwhile.
    fn is_filling(&self) -> bool {
        self.copying || !self.meanwhile.is_empty()
    }

    /// For metrics.
    pub fn counts(&self) -> HistoryCounts {
        HistoryCounts { bytes: self.state.store.bytes(), ..self.counts }
    }

    /// Takes note of the other replicas' progress.
    pub fn handle_beacons(&mut self, beacons: &[Beacon]) {
        let peers = beacons.iter().filter(|beacon| beacon.replica != self.replica);
        peers.for_each(|peer| self.comparison.handle_beacon(peer));
    }

    /// Names a peer whose history is more complete, and stops giving receipts until
    /// [`History::finish_refill`], so that hosts keep what the copy will lack. Wait a second before
    /// asking the peer, for it to count what was given a receipt here.
    pub fn poll_refill(&mut self, now: Mono) -> Option<HostName> {
        if self.is_filling() {
            return None;
        }
        if let Some(began) = self.copy_began.take() {
            let rest = (now.since(began) * REST_PER_COPY).min(LONGEST_REST);
            self.next_copy = (began + COPY_INTERVAL).max(now + rest);
        }
        let (peer, theirs) =
            self.comparison.poll(now, self.progress()).filter(|_| now >= self.next_copy)?;
        (self.copying, self.copy_began) = (true, Some(now));
        self.offered = theirs.admitted;
        Some(peer)
    }

    /// Adopts the peer's history, if it could be had, and returns the one that it replaces.
    pub fn finish_refill(&mut self, copy: Option<Snapshot>) -> Option<Snapshot> {
        self.copying = false;
        self.comparison = Comparison::default();
        // The peer may have restarted since it was chosen.
        let offered = std::mem::take(&mut self.offered);
        let copy = copy.filter(|copy| copy.admission.admitted >= offered);
        match copy {
            Some(_) => self.counts.refills += 1,
            None => (self.copy_began, self.meanwhile) = (None, Meanwhile::default()),
        }
        let replaced = std::mem::replace(&mut self.state, copy?);
        // The ledger's tasks were sifted against the rosters that have just gone.
        for (host, jobs) in replaced.rosters.beyond(&self.state.rosters) {
            for running in self.running.values_mut() {
                running.entry(host.clone()).or_insert_with(|| jobs.to_vec());
            }
        }
        self.began = None;
        self.replaced.absorb(&replaced.admission);
        self.totalled_from_replaced = self.totalled;
        Some(replaced)
    }

    /// A cheap copy for a peer.
    pub fn snapshot(&self) -> Snapshot {
        self.state.clone()
    }
}

fn running_in(running: &BTreeMap<u64, Running>, second: u64) -> &Running {
    static NOTHING: Running = Running::new();
    running.range(..=second).next_back().map_or(&NOTHING, |(_, running)| running)
}
