//! The leader's end: counts bundles, and seals what it has counted into files.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, hash_map::Entry},
    mem,
    ops::Range,
};

use bytes::Bytes;
use foldhash::fast::FixedState;
use tailbound_feed::{Bundle, Cell, Names, Service, Stored, Tier, callee_of};
use tailbound_model::{HostName, JobId, Mono};

use crate::{
    Change, Draft, Exported, File, Files, Lane, Life, MEMORY, Manifest, Receipt, Unreadable,
    block::{Builder, Row},
    books::Books,
    debts::Charges,
    file::load,
    manifest::{Edit, Part, Progress, Seal},
};

/// A second is settled this long after its end, even if hosts have yet to report it.
pub(crate) const SETTLE_SECONDS: u64 = 3;

/// If time has moved on by more, there was an outage or a leap.
pub(crate) const STRIDE_SECONDS: u64 = 60;
/// With one more bundle, a seal holds some 100 MB of cells.
const MAX_CELLS: usize = 200_000;
/// Each minute takes a file.
const MAX_MINUTES: usize = 64;
/// Each step of time can add one.
const MAX_SETTLED_STRETCHES: usize = 32;

/// What has been counted since the last seal. The order of its maps reaches no result.
#[derive(Debug, Default)]
struct Open {
    cells: HashMap<(u64, JobId), Stored, FixedState>,
    /// What vouches add to [`Cell::measured`] and [`Cell::spans_measured`].
    vouched: HashMap<(u64, JobId), [u64; 2], FixedState>,
    minutes: BTreeSet<u64>,
    charges: Charges,
    has_heard: bool,
}

impl Open {
    fn add(&mut self, key: (u64, JobId), more: Stored) {
        self.minutes.insert(Tier::Minute.start(key.0));
        match self.cells.entry(key) {
            Entry::Occupied(cell) => cell.into_mut().merge(&more),
            Entry::Vacant(place) => drop(place.insert(more)),
        }
    }

    /// For each minute, its [`Part::seconds`] and a block.
    fn seconds(&mut self) -> BTreeMap<u64, (u64, Builder)> {
        for (key, [measured, spans_measured]) in mem::take(&mut self.vouched) {
            self.add(key, Cell { measured, spans_measured, ..Cell::default() }.into());
        }
        let place = |&(second, job): &(u64, JobId)| (Tier::Minute.start(second), job, second);
        let mut places = Vec::from_iter(self.cells.keys().map(place));
        places.sort_unstable();
        let mut blocks = BTreeMap::<u64, (u64, Builder)>::new();
        for row in places.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let (minute, job, _) = row[0];
            let cells = row.iter().filter_map(|it| Some((it.2, self.cells.remove(&(it.2, job))?)));
            let (seconds, block) = blocks.entry(minute).or_default();
            row.iter().for_each(|(.., second)| *seconds |= 1 << (second - minute));
            block.push(job, &Row { cells: cells.collect(), ..Row::default() });
        }
        blocks
    }
}

/// What has become of a [`Sealer`]'s last seal.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    /// Nothing new.
    Unchanged,
    /// It is committed, and these may go to their hosts.
    Committed(Vec<Receipt>),
    /// Another change has taken its place. Open a new sealer, and give that the inbox again.
    Superseded,
}

/// Makes the changes of [`Lane::Seals`], on the leader.
#[derive(Debug)]
pub struct Sealer {
    term: u64,
    /// The number of the last seal that it knows to be committed.
    number: u64,
    cluster_version: u32,
    books: Books,
    /// See [`Seal::forgets`].
    forgets: bool,
    names: Names,
    has_new_names: bool,
    /// The latest marks of unreachable seconds. One that is forgotten stands, whatever callers report.
    unreached: BTreeSet<(u64, JobId)>,
    progress: Progress,
    forgotten: Range<u64>,
    /// The history's age at some moment.
    aged: (u64, Mono),
    open: Open,
    /// The books of the seal that is under way, and the receipts that wait for it.
    sealed: Option<(File, Vec<Receipt>)>,
}

impl Sealer {
    /// Goes on from `manifest`, which has every change of the terms before this `term`.
    pub fn open(
        (now, term): (Mono, u64),
        manifest: &Manifest,
        files: &impl Files,
    ) -> Result<Self, Unreadable> {
        let (pages, forgets) =
            (manifest.earlier_books.iter().chain(&manifest.books), manifest.has_torn_books);
        let mut books = Books::load(files, pages.copied().filter(|_| !forgets))?;
        books.resume(manifest.progress.until);
        Ok(Self {
            term,
            number: manifest.number(Lane::Seals),
            cluster_version: 0,
            books,
            forgets,
            names: load(files, manifest.names)?,
            has_new_names: false,
            unreached: BTreeSet::new(),
            progress: manifest.progress.clone(),
            forgotten: match forgets {
                true => manifest.forgotten_without_books(),
                false => manifest.forgotten.clone(),
            },
            aged: (manifest.progress.age, now),
            open: Open::default(),
            sealed: None,
        })
    }

    /// Goes on from an old history that has just been [imported](crate::Import). It takes the pieces that are for the books.
    pub fn adopt(&mut self, piece: Exported) {
        match piece {
            Exported::Counted(starts) => starts.into_iter().for_each(|it| self.books.adopt(it)),
            Exported::End { names, known, until } => {
                (self.names, self.has_new_names) = (names, true);
                (self.progress.first, self.progress.until) = (Some(0), until);
                self.progress.settled = known;
                self.books.resume(until);
            }
            Exported::Slice(..) | Exported::Holes(_) | Exported::Doubts(_) => {}
        }
    }

    /// Until it is told of version 4, it writes the books whole at each seal, so that release 0.6 can lead next.
    pub fn handle_cluster_version(&mut self, version: u32) {
        self.cluster_version = version;
    }

    /// Whether it has heard nobody since its last seal, and knows of no gateway.
    pub fn is_idle(&self) -> bool {
        !self.open.has_heard && self.books.gateways().is_empty()
    }

    /// Whether it should be given another bundle before its next seal.
    pub fn has_room(&self) -> bool {
        let Open { cells, vouched, minutes, charges, .. } = &self.open;
        cells.len() + vouched.len() + charges.len() < MAX_CELLS && minutes.len() < MAX_MINUTES
    }

    fn age(&self, now: Mono) -> u64 {
        self.aged.0 + now.since(self.aged.1).as_secs()
    }

    /// Counts a bundle unless any of it has been counted, and says whether it did. Its hosts get receipts either way.
    pub fn handle_bundle(&mut self, now: Mono, bundle: Bundle) -> bool {
        let age = self.age(now);
        self.open.has_heard = true;
        let Open { vouched, charges, .. } = &mut self.open;
        let is_new = self.books.admit((age, &self.forgotten), bundle.contributors, charges, |it| {
            let [measured, spans] = vouched.entry((it.second, it.job)).or_default();
            *measured = measured.saturating_add(it.measured);
            *spans = spans.saturating_add(it.spans_measured);
        });
        for ((second, number), cell) in bundle.cells.into_iter().filter(|_| is_new) {
            let requests = cell.series.requests();
            if let Some(job) = callee_of(number).filter(|_| requests.count() > requests.errors())
                && self.unreached.remove(&(second, job))
            {
                self.open.add((second, job), Stored::answered());
            }
            self.open.add((second, number), cell.into());
        }
        is_new
    }

    /// Notes the promises that may have had no replica ready, each with the seconds of that. Call it before each seal.
    /// Of those seconds it takes the ones since the last seal, which are many if the history has been held up.
    pub fn handle_unreached(
        &mut self,
        now_second: u64,
        jobs: impl Iterator<Item = (JobId, Range<u64>)>,
    ) {
        let next = self.progress.first.map_or(now_second, |_| self.progress.heard_until + 1);
        let first = next.max(now_second.saturating_sub(MEMORY)).min(now_second);
        for (job, seconds) in jobs {
            let Range { start, end } = seconds.start.max(first)..seconds.end.min(now_second + 1);
            // Requests take a mark back. Where there is no room for marks, the seconds stay uncovered.
            let room = (MAX_CELLS.saturating_sub(self.open.cells.len()) as u64).max(STRIDE_SECONDS);
            let marked = start.max(end.saturating_sub(room.min(Tier::Hour.length())));
            if start < marked {
                self.open.charges.add(&[job], &(start..marked), 1);
            }
            for second in marked..end {
                self.open.add((second, job), Stored::unreached());
                self.unreached.insert((second, job));
                if self.unreached.len() > MAX_CELLS {
                    self.unreached.pop_first();
                }
            }
        }
    }

    /// Takes the services that have promises, so that their names outlast them. Call it before each seal.
    pub fn handle_services<'a>(
        &mut self,
        now_second: u64,
        services: impl Iterator<Item = Service<'a>>,
    ) {
        for service in services {
            if self.names.is_news(now_second, service) {
                self.names.note(now_second, service);
                self.has_new_names = true;
            }
        }
        if self.has_new_names {
            // No leap of the clock can make a name older than the history is.
            let lived = self.progress.first.map_or(0, |first| first + MEMORY + self.progress.age);
            self.names.sweep(now_second.min(lived));
        }
    }

    /// Seals what it has counted, unless the last seal is still under way. Call it about once a second, and as
    /// soon as it has no room.
    ///
    /// `hosts` has every host with a life that reaches past [`Manifest::settled_until`], even if that life has
    /// ended. The lives are read only for hosts that are late.
    pub fn seal<'a>(
        &mut self,
        (now, now_second): (Mono, u64),
        hosts: impl Iterator<Item = (&'a HostName, impl IntoIterator<Item = Life>)>,
    ) -> Option<Draft> {
        if self.sealed.is_some() {
            return None;
        }
        let stretches = self.advance(now, now_second);
        let (newest, mut awaited) = (self.progress.until..now_second, Charges::default());
        let (seconds, mut gateways) = ((&stretches[..], &newest), self.books.gateways().clone());
        for (name, lives) in hosts {
            if name.is_gateway() {
                gateways.remove(name);
            }
            self.books.settle(seconds, (name, lives), (&mut self.open.charges, &mut awaited));
        }
        for name in &gateways {
            self.books.settle(seconds, (name, []), (&mut self.open.charges, &mut awaited));
        }
        let receipts = self.books.close(self.progress.age, now_second, &mut self.open.charges);

        let (number, mut files) = (self.number + 1, Vec::new());
        let mut name = |content: Bytes| {
            files.push_mut((File::of((Lane::Seals, number, self.term), &content), content)).0
        };
        let mut open = mem::take(&mut self.open);
        let part = |(minute, (seconds, block)): (u64, (u64, Builder))| {
            (minute, Part { file: name(block.finish()), seconds })
        };
        let (books, books_from) = self.books.write(number, self.cluster_version);
        let seal = Seal {
            seconds: open.seconds().into_iter().map(part).collect(),
            books: name(books),
            names: mem::take(&mut self.has_new_names)
                .then(|| name(tailbound_codec::encode(&self.names).into())),
            holes: open.charges.into_block().map(|(span, block)| (span, name(block.finish()))),
            awaited: awaited.into_block().map(|(_, block)| name(block.finish())),
            progress: self.progress.clone(),
            books_from,
            forgets: mem::take(&mut self.forgets),
        };
        self.sealed = Some((seal.books, receipts));
        Some(Draft::new(Change { number, edit: Edit::Seal(Box::new(seal)) }, files))
    }

    /// Moves on to the present, and returns the seconds that are to be settled.
    ///
    /// Time may have stepped either way. Settling a second again charges nothing twice, but the ledger no longer
    /// has the lives of long ago, so a leap passes over what was settled before.
    fn advance(&mut self, now: Mono, now_second: u64) -> Vec<Range<u64>> {
        let (age, due) = (self.age(now), now_second.saturating_sub(SETTLE_SECONDS));
        let (settled, from) = (&self.progress.settled, self.progress.until);
        let stretches = match due.checked_sub(from) {
            None | Some(0) => Vec::new(),
            Some(..=STRIDE_SECONDS) => Vec::from_iter(std::iter::once(from..due)),
            // No host holds anything older, so that stays unsettled and uncovered.
            Some(_) => settled.gaps(from.max(due.saturating_sub(MEMORY))..due).collect(),
        };

        stretches.iter().for_each(|seconds| self.progress.settled.insert(seconds.clone()));
        let first = stretches.first().map(|seconds| seconds.start);
        self.progress.first = first.into_iter().chain(self.progress.first).min();
        self.progress.settled.shrink_to(MAX_SETTLED_STRETCHES);
        (self.progress.until, self.progress.age) = (due, age);
        self.progress.heard_until = now_second;
        self.progress.latest = self.progress.latest.max(now_second);
        stretches
    }

    /// Call it whenever the manifest has changed.
    pub fn handle_manifest(&mut self, manifest: &Manifest) -> Outcome {
        let number = manifest.number(Lane::Seals);
        if number == self.number {
            return Outcome::Unchanged;
        }
        let is_ours =
            |(books, _): &mut (File, _)| number == books.number && manifest.books == Some(*books);
        let Some((_, receipts)) = self.sealed.take_if(is_ours) else { return Outcome::Superseded };
        (self.number, self.forgotten) = (number, manifest.forgotten.clone());
        if manifest.has_torn_books {
            self.books.pages.begin_again();
        }
        Outcome::Committed(receipts)
    }
}
