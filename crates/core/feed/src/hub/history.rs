//! The bulk channel at a replica: every service's merged latency, and how much of it is known.

mod owing;
mod settling;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use tailbound_model::{HostName, Incarnation, JobId, Mono};

use super::{
    checkpoint::{Checkpoint, Header},
    corrections::Corrections,
    dedup::{Counted, Dedup},
    names::Service,
    reading::{Reading, Window},
    refill::{Books, Comparison, Join, Joiner, Meanwhile, Snapshot, Standoff},
    rosters::Running,
    store::{Excerpt, MAX_BYTES, Store},
    stored::Stored,
    totals::Total,
};
use crate::{
    ALL_BATCH, Beacon, Bundle, Cell, Contributor, Down, Progress, ToHost, Vouch, WindowQuery,
    bundle::MAX_AHEAD_SECONDS,
};

/// By this many seconds after its start, a window lacks only what was lost or is very late.
const SETTLE_SECONDS: u64 = 4;
/// A replica that has just started hears from every host within this time.
const STARTING_SECONDS: u64 = 30;
/// A job's totals are dropped when it has had no tasks for this long.
const TOTALS_SECONDS: u64 = 600;
/// A replica that falls behind again and again may be overloaded, and copies would add to that.
const COPY_INTERVAL: Duration = Duration::from_secs(20);
/// A slow copy is followed by a rest this many times as long, in which resends can do their work.
const REST_PER_COPY: u32 = 10;
/// A peer whose copy was refused is mostly just a resend or two behind.
const REST_PER_REFUSAL: u32 = 3;
const LONGEST_REST: Duration = Duration::from_secs(120);

/// Figures about a [`History`], for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryCounts {
    /// Requests that got no receipt because their window lay in the future, each time that they came.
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
    comparison: Comparison,
    standoff: Standoff,
    /// The history as it was when a peer was chosen, while that one's is on its way.
    copying: Option<Snapshot>,
    /// Since when time has been so far behind the history that this stands still.
    behind_since: Option<u64>,
    /// The last second that was settled before time stepped back.
    left_at: u64,
    /// The hosts' own time, which need not be this replica's: when the oldest of the latest deltas was made.
    hosts_at: u64,
    /// The same for the deltas since the last second was settled, if there were any.
    oldest_made: Option<u64>,
    /// The seconds of its last stop or pause, for which the ledger has not said who had tasks.
    unwatched: Range<u64>,
    meanwhile: Meanwhile,
    /// No copy begins before this.
    next_copy: Mono,
    /// When the last copy began, until its rest has been set.
    copy_began: Option<Mono>,
    /// The deltas that the peer had counted when it was chosen for the copy under way.
    offered: u64,
    /// Each job's requests since this replica started, with the last second that added to them.
    /// They are not copied from a peer, since a counter must neither leap nor fall.
    totals: BTreeMap<JobId, (Box<Total>, u64)>,
    totalled: u64,
    /// The deltas of the histories that copies have replaced. A copy may lack some, which then come
    /// again but are in the totals already.
    replaced: Dedup,
    /// The last second that was totalled from those histories.
    totalled_from_replaced: u64,
    /// The deltas that are on the disk, if there is one.
    written: Option<Dedup>,
    /// Whether the last checkpoint was taken from this history, and not from one that a copy replaced.
    checkpoint_stands: bool,
    /// The last checkpoint, if it could not be written. It alone holds what had left memory.
    failed: Option<Checkpoint>,
    max_bytes: usize,
    counts: HistoryCounts,
}

impl History {
    /// An empty history with no disk, begun in fleet second `now_second`.
    pub fn new(replica: Incarnation, now_second: u64) -> Self {
        let settled = now_second.saturating_sub(SETTLE_SECONDS);
        Self {
            replica,
            began: Some(now_second),
            state: Snapshot {
                books: Books { settled, is_newcomer: true, ..Books::default() },
                store: Store::new(now_second),
            },
            inherited: false,
            running: BTreeMap::new(),
            comparison: Comparison::default(),
            standoff: Standoff::default(),
            copying: None,
            behind_since: None,
            left_at: 0,
            hosts_at: 0,
            oldest_made: None,
            unwatched: 0..0,
            meanwhile: Meanwhile::default(),
            next_copy: Mono(0),
            copy_began: None,
            offered: 0,
            totals: BTreeMap::new(),
            totalled: settled,
            replaced: Dedup::default(),
            totalled_from_replaced: 0,
            max_bytes: MAX_BYTES,
            written: None,
            checkpoint_stands: false,
            failed: None,
            counts: HistoryCounts::default(),
        }
    }

    /// A history with a disk, and what was read back from that.
    pub fn resume(replica: Incarnation, now_second: u64, kept: Option<Snapshot>) -> Self {
        let mut history = Self::new(replica, now_second);
        if let Some(kept) = kept {
            history.inherited = kept.store.blind_until > 0;
            history.totalled = history.totalled.max(kept.books.settled);
            (history.state, history.began) = (kept, None);
        }
        history.state.store.attach_disk(history.began.is_none());
        history.written = Some(history.state.books.dedup.clone());
        history
    }

    /// Takes what the disk had kept, if that could not be read at the start.
    pub fn handle_read_late(&mut self, kept: Snapshot) {
        self.adopt(kept, self.snapshot(), Join::Ordinary);
        self.copying = self.copying.take().map(|_| self.snapshot());
    }

    /// Rolls seconds up as soon as the windows take this much memory.
    pub fn limit_memory(&mut self, bytes: usize) {
        self.max_bytes = bytes;
    }

    /// Counts a bundle unless any of it has been counted, and yields receipts for its hosts.
    pub fn handle_bundle(&mut self, now_second: u64, bundle: Bundle) -> Vec<Down> {
        if !self.is_ready_for(now_second, &bundle) {
            return Vec::new();
        }
        // If a host that follows fleet time is ahead, this clock is slow.
        let last_counted = now_second.max(bundle.dated).saturating_add(MAX_AHEAD_SECONDS);
        if self.refuses_as_misdated(&bundle, last_counted) {
            return Vec::new();
        }
        let contributors = &bundle.contributors;
        let skipped = self.state.books.dedup.skipped;
        let has_a_past = |one: &Contributor| {
            one.sequence > SETTLE_SECONDS && !self.state.books.rosters.knows(&one.host)
        };
        let stranger = contributors.iter().any(has_a_past);
        let vouches = self.state.books.dedup.admit(now_second, contributors);
        let receipt = |one: &Contributor| {
            let (replica, through) = (self.replica, self.state.books.dedup.through(one));
            let stored = self.written.as_ref().map_or(through, |it| it.through(one).min(through));
            Down::Host(
                one.host.clone(),
                one.incarnation,
                ToHost::Receipt { replica, through, stored },
            )
        };
        let receipts = contributors.iter().filter(|_| !self.is_filling()).map(receipt).collect();
        let Some(vouches) = vouches else { return receipts };
        if self.copying.is_some() {
            self.meanwhile.push(&bundle);
        }
        let Bundle { contributors, cells, resending, .. } = bundle;
        if cells.keys().any(|(_, job)| *job == ALL_BATCH) {
            self.state.books.dedup.note_attempts(&contributors);
        }
        self.oldest_made = contributors.iter().map(|one| one.made).chain(self.oldest_made).min();

        // Hosts were reporting before they heard of this replica, and it cannot tell how much.
        if let Some(began) = self.began
            && (stranger || self.state.books.dedup.skipped > skipped)
        {
            let until = if now_second < began + STARTING_SECONDS { now_second } else { began };
            self.state.store.blind_until = self.state.store.blind_until.max(until);
        }
        let repeated = contributors.iter().any(|one| self.replaced.knows(one));
        let horizon = now_second + MAX_AHEAD_SECONDS;
        let Snapshot { books, store } = &mut self.state;
        cells.iter().for_each(|(key, cell)| store.note_answers(*key, cell));
        let mut add = |second, job, more: Stored| match repeated {
            true => drop(store.add_in_memory(second, job, &more)),
            false => store.add(second, job, more),
        };
        let mut corrections = Corrections::default();
        for one in &contributors {
            if let Some((second, jobs)) = one.closes.as_ref().filter(|it| it.0 <= horizon) {
                books.close(one, (*second, jobs), &resending, &mut corrections);
            }
        }
        corrections.into_cells().for_each(|(second, job, more)| add(second, job, more));
        let vouches = vouches.into_iter().filter(|it| it.second <= last_counted);
        for Vouch { second, job, measured, spans_measured } in vouches {
            add(second, job, Cell { measured, spans_measured, ..Cell::default() }.into());
        }
        for ((second, job), cell) in cells {
            if second <= self.totalled && !(repeated && second <= self.totalled_from_replaced) {
                let (total, last) = self.totals.entry(job).or_default();
                total.merge(&cell);
                *last = self.totalled;
            }
            add(second, job, cell.into());
        }
        receipts
    }

    /// Its hosts keep a bundle with seconds after `last_counted`, and send it until those have come.
    fn refuses_as_misdated(&mut self, bundle: &Bundle, last_counted: u64) -> bool {
        let ahead = bundle.cells.iter().rev().take_while(|((second, _), _)| *second > last_counted);
        let requests = ahead.map(|(_, cell)| cell.series.requests().count());
        let Some(requests) = requests.reduce(u64::saturating_add) else { return false };
        self.counts.misdated_requests = self.counts.misdated_requests.saturating_add(requests);
        true
    }

    /// Takes the services that have promises, so that their names outlast them. Call it once a second.
    pub fn handle_services<'a>(
        &mut self,
        now_second: u64,
        services: impl Iterator<Item = Service<'a>>,
    ) {
        let lived = self.state.books.lived();
        let names = &mut self.state.books.names;
        let news: Vec<_> = services.filter(|service| names.is_news(now_second, *service)).collect();
        if !news.is_empty() {
            let names = Arc::make_mut(names);
            news.into_iter().for_each(|service| names.note(now_second, service));
            names.sweep(lived);
        }
    }

    /// Whether [`History::handle_ledger`] has any use for the host.
    pub fn is_overdue(&self, now_second: u64, host: &HostName) -> bool {
        self.state.books.rosters.is_overdue(now_second, host)
    }

    /// Takes each host that the ledger has, with the job of every measured task that runs there, so
    /// that tasks are missed even if their host has never told of them. Call it once a second.
    pub fn handle_ledger<'a>(
        &mut self,
        now_second: u64,
        hosts: impl Iterator<Item = (&'a HostName, impl Iterator<Item = JobId>)>,
    ) {
        let running = self.state.books.rosters.sift(now_second, hosts);
        if self.running.is_empty() && !running.is_empty() && self.began.is_some() {
            (self.inherited, self.state.store.blind_until) = (true, now_second + 1);
        }
        self.running.split_off(&(now_second + 1));
        self.running.insert(now_second + 1, running);
        while self.running.keys().nth(1).is_some_and(|from| *from <= self.state.books.settled) {
            self.running.pop_first();
        }
    }

    /// Settles old windows. Call it a few times a second.
    pub fn poll(&mut self, now_second: u64) {
        if self.copying.is_none() {
            self.replay(now_second);
        }
        self.settle(now_second);
        let due = self.settled();
        if !self.is_filling() && due > self.totalled {
            self.add_to_totals(due);
        }
    }

    /// The deltas that it has counted.
    pub fn counted(&self) -> impl Iterator<Item = Counted> {
        let Books { dedup, rosters, .. } = &self.state.books;
        dedup.each(|(start, host)| rosters.closed_by(host, *start))
    }

    /// The last second whose silent hosts have been noted.
    pub fn settled(&self) -> u64 {
        self.state.books.settled
    }

    fn replay(&mut self, now_second: u64) {
        for bundle in self.meanwhile.take_some() {
            self.handle_bundle(now_second, bundle);
        }
    }

    /// Whether it has adopted a copy, and lacks for a moment what it had counted while that was on its way.
    pub fn is_replaying(&self) -> bool {
        self.copying.is_none() && !self.meanwhile.is_empty()
    }

    fn add_to_totals(&mut self, due: u64) {
        for (&second, slice) in self.state.store.slices.range(self.totalled + 1..=due) {
            for (job, stored) in slice.cells() {
                let (total, last) = self.totals.entry(job).or_default();
                total.merge(&stored.cell);
                *last = second;
            }
        }
        self.totalled = due;
        self.totals.retain(|job, (_, last)| *job == ALL_BATCH || *last + TOTALS_SECONDS > due);
    }

    /// A job's requests in windows of `step` seconds, as far as they are in memory.
    pub fn latency(&self, job: JobId, range: Range<u64>, step: u64) -> Vec<Window> {
        let now_second = self.state.books.settled.saturating_add(SETTLE_SECONDS);
        self.read(now_second, range.clone(), Some(job))
            .windows(&WindowQuery::requests(job, range, step), &())
    }

    /// A cheap cut from which to answer a query about `range`, for one job or for all.
    pub fn read(&self, now_second: u64, range: Range<u64>, job: Option<JobId>) -> Reading {
        let Snapshot { books, store } = &self.state;
        Reading {
            slices: store.touching(range),
            live_from: store.live_from(),
            retraced_until: store.retraced.until,
            blind_until: store.blind_until,
            settled: books.settled,
            now_second,
            gaps: books.gaps.clone(),
            names: books.names.clone(),
            unsettled: job.map(|job| self.unsettled(job)).unwrap_or_default(),
        }
    }

    /// The job's tasks in each second that is not settled, and in all that are still to come.
    fn unsettled(&self, job: JobId) -> Vec<(Range<u64>, u64)> {
        let Snapshot { books: Books { rosters, settled, .. }, store } = &self.state;
        let (first, last) = (settled.saturating_add(1), settled.saturating_add(2 * SETTLE_SECONDS));
        // Before a job's first report it is not known to have had any tasks.
        let began = (*settled..last).find(|second| store.get(*second, job).is_some());
        let began = began.unwrap_or(*settled);
        let run = |second: u64| {
            let more = rosters.more_tasks(job, second, running_in(&self.running, second));
            let listed = if second >= began { rosters.tasks(job) } else { 0 };
            let end = if second == last { u64::MAX } else { second + 1 };
            (second..end, listed + more)
        };
        (first..=last).map(run).collect()
    }

    /// Whether the disk lacks any delta or window.
    pub fn has_news(&self) -> bool {
        let admitted = self.written.as_ref().map(|written| written.admitted);
        self.failed.is_some()
            || self.state.store.has_unwritten()
            || admitted != Some(self.state.books.dedup.admitted)
    }

    /// Whether a crash now could take something from these seconds.
    pub fn has_news_in(&self, seconds: Range<u64>) -> bool {
        self.failed.as_ref().is_some_and(|it| it.touches(&seconds))
            || self.state.store.has_unwritten_in(seconds)
    }

    /// What has changed since the last checkpoint that was written. One that failed comes first, as it was.
    pub fn checkpoint(&mut self) -> Checkpoint {
        if let Some(failed) = self.failed.take() {
            return Checkpoint { is_repeat: true, ..failed };
        }
        self.checkpoint_stands = true;
        self.state.store.checkpoint(self.state.header())
    }

    /// The last checkpoint is on the disk, so that hosts may let go of what is in it.
    pub fn handle_written(&mut self, header: Header) {
        if self.checkpoint_stands {
            self.state.store.handle_written();
        }
        self.written = Some(header.books.dedup);
    }

    /// The last checkpoint may or may not be on the disk.
    pub fn handle_write_failed(&mut self, checkpoint: Checkpoint) {
        self.failed = Some(checkpoint);
    }

    /// The disk has lost what was written to it.
    pub fn handle_disk_lost(&mut self) {
        self.state.store.attach_disk(false);
        self.written = Some(Dedup::default());
    }

    /// Every job's requests in some of the newest seconds.
    pub fn excerpt(&self, seconds: Range<u64>) -> Excerpt {
        self.state.store.excerpt(seconds, self.state.books.settled)
    }

    /// Each job's requests since this replica started, up to a few seconds ago.
    pub fn totals(&self) -> Vec<(JobId, Cell)> {
        self.totals.iter().map(|(job, (total, _))| (*job, total.cell())).collect()
    }

    /// Notes the promises that have no replica ready on a host that this server hears.
    pub fn handle_unreached(&mut self, now_second: u64, jobs: impl Iterator<Item = JobId>) {
        for job in jobs.filter(|_| self.behind_since.is_none()) {
            self.state.store.add(now_second, job, Stored::unreached());
        }
    }

    /// Stops expecting the tasks of a host that an operator has removed.
    pub fn forget(&mut self, host: &HostName) {
        self.state.books.rosters.forget(host);
    }

    /// For this replica's beacons.
    pub fn progress(&self) -> Progress {
        let dedup @ Dedup { admitted, skipped, .. } = &self.state.books.dedup;
        Progress {
            admitted: *admitted,
            skipped: *skipped,
            aged: dedup.aged(),
            filling: self.is_filling(),
            is_newcomer: self.is_newcomer(),
        }
    }

    /// Whether its disk began empty, and [`History::handle_arrived`] has not been called since, by any start.
    pub fn is_newcomer(&self) -> bool {
        self.state.books.is_newcomer
    }

    /// It holds what its peers do, or has none.
    pub fn handle_arrived(&mut self) {
        self.state.books.is_newcomer = false;
    }

    /// From the choice of a peer until its history has been given all that came meanwhile.
    fn is_filling(&self) -> bool {
        self.copying.is_some() || !self.meanwhile.is_empty()
    }

    /// For metrics.
    pub fn counts(&self) -> HistoryCounts {
        HistoryCounts { bytes: self.state.store.bytes(), ..self.counts }
    }

    /// Takes note of the other replicas' progress.
    pub fn handle_beacons(&mut self, beacons: &[Beacon]) {
        let peers = beacons.iter().filter(|beacon| beacon.replica != self.replica);
        peers.for_each(|peer| self.comparison.handle_progress(&peer.name, peer.progress));
    }

    /// The same for a peer that was asked directly.
    pub fn handle_progress(&mut self, peer: &HostName, progress: Progress) {
        self.comparison.handle_progress(peer, progress);
    }

    /// Names a peer whose history is more complete, and stops giving receipts until
    /// [`History::finish_refill`], so that hosts keep what the copy will lack. Wait a second before
    /// asking the peer, for it to count what was given a receipt here.
    pub fn poll_refill(&mut self, now: Mono) -> Option<HostName> {
        if self.is_filling() {
            return None;
        }
        if let Some(began) = self.copy_began.take() {
            let rest = |times: u32| now + (now.since(began) * times).min(LONGEST_REST);
            self.next_copy = match self.standoff.is_on() {
                true => rest(REST_PER_REFUSAL),
                false => (began + COPY_INTERVAL).max(rest(REST_PER_COPY)),
            };
        }
        let (peer, theirs) =
            self.comparison.poll(now, self.progress()).filter(|_| now >= self.next_copy)?;
        (self.copying, self.copy_began) = (Some(self.snapshot()), Some(now));
        self.offered = theirs.admitted;
        Some(peer)
    }

    /// What prepares the copy that [`History::poll_refill`] asked for.
    pub fn joiner(&self) -> Joiner {
        let before = self.copying.clone().unwrap_or_else(|| self.snapshot());
        Joiner { before, standoff: self.standoff.clone() }
    }

    /// Adopts the peer's history, if it could be had and is not the poorer, and returns the one that it replaces.
    pub fn finish_refill(&mut self, copy: Option<Snapshot>) -> Option<Snapshot> {
        let before = self.copying.take().unwrap_or_else(|| self.snapshot());
        self.comparison = Comparison::default();
        // The peer may have restarted since it was chosen.
        let offered = std::mem::take(&mut self.offered);
        let copy = copy.filter(|copy| copy.books.dedup.admitted >= offered);
        if copy.is_none() {
            self.copy_began = None;
        }
        let copy = copy.filter(|copy| self.meanwhile.fits(&copy.books.dedup));
        let join = copy.as_ref().and_then(|copy| self.standoff.accepts(&before.books, &copy.books));
        let Some((mut copy, join)) = copy.zip(join) else {
            self.meanwhile = Meanwhile::default();
            return None;
        };
        self.counts.refills += 1;
        copy.books.is_newcomer = self.is_newcomer();
        let replaced = self.adopt(copy, before, join);
        self.replay(replaced.books.settled.saturating_add(SETTLE_SECONDS));
        Some(replaced)
    }

    /// Goes on from `copy`, with all that is fuller in `before`, a cut of this history. Returns the
    /// history that it replaces.
    fn adopt(&mut self, mut copy: Snapshot, before: Snapshot, join: Join) -> Snapshot {
        let ours = &before.books.dedup;
        // The fuller of two cells may lack requests of deltas that it names. Such a history claims
        // no more than the copy did, so that no peer takes it, and it takes one that resends make whole.
        let overlaps = join.overlaps(&before.books, &copy.books);
        let dedup = &mut copy.books.dedup;
        if !overlaps {
            dedup.claim(ours, copy.books.settled);
        }
        dedup.admitted = dedup.admitted.max(ours.admitted);
        dedup.absorb(ours);
        copy.store.succeed(&mut self.state.store, before.store, overlaps);
        let replaced = std::mem::replace(&mut self.state, copy);
        // The ledger's tasks were sifted against the rosters that have just gone.
        for (host, jobs) in replaced.books.rosters.beyond(&self.state.books.rosters) {
            for running in self.running.values_mut() {
                running.entry(host.clone()).or_insert_with(|| jobs.to_vec());
            }
        }
        (self.began, self.checkpoint_stands) = (None, false);
        self.replaced.absorb(&replaced.books.dedup);
        self.totalled_from_replaced = self.totalled;
        replaced
    }

    /// A cheap copy for a peer.
    pub fn snapshot(&self) -> Snapshot {
        let Store { slices, rolled_until, blind_until, .. } = &self.state.store;
        let store = Store::restored(slices.clone(), *rolled_until, *blind_until);
        Snapshot { books: self.state.books.clone(), store }
    }
}

fn running_in(running: &BTreeMap<u64, Running>, second: u64) -> &Running {
    static NOTHING: Running = Running::new();
    running.range(..=second).next_back().map_or(&NOTHING, |(_, running)| running)
}
