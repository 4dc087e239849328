//! Which files make up the history. It is part of the replicated state, and takes under a megabyte.
//!
//! A seal adds *fresh* files of seconds to their minutes. A minute's rollup holds its other, *rolled* files, and
//! an hour's rollup holds its minutes' rollups. A period is *coarse* once its finer files have been dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tailbound_feed::Tier;
use xxhash_rust::xxh3::xxh3_64;

use crate::{File, Lane, MEMORY, Ranges, import::Imported, late::Late};

/// Beyond so many, the seconds between the two nearest count as lost too.
const MAX_BLIND_STRETCHES: usize = 256;
/// The most by which a host's date can be ahead of the leader's.
const HOSTS_AHEAD_SECONDS: u64 = 30;

/// How far the seals have come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The seconds in which every unreported task has been charged as a hole.
    pub settled: Ranges,
    /// The first second that was ever settled. No task ran before it.
    pub first: Option<u64>,
    /// The next second to be settled.
    pub until: u64,
    /// From there up to this second, [`Manifest::awaited`] has the unreported tasks.
    pub heard_until: u64,
    /// The latest fleet second of any seal.
    pub latest: u64,
    /// The seconds for which leaders have been sealing. Files expire by this, so no wrong clock deletes any.
    pub age: u64,
}

/// What one seal has of one minute.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub file: File,
    /// A bit for each of the minute's seconds that it has cells of.
    pub seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Minute {
    pub rollup: Option<File>,
    pub is_coarse: bool,
    pub rolled: Vec<Part>,
    pub fresh: Vec<Part>,
    /// The history's age when the first of the fresh files came, and when any did last.
    pub fresh_since: u64,
    pub written: u64,
}

impl Minute {
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.fresh.iter().chain(&self.rolled)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hour {
    pub rollup: Option<File>,
    pub is_coarse: bool,
    pub minutes: BTreeMap<u64, Minute>,
    pub written: u64,
}

impl Hour {
    pub fn has_fresh(&self) -> bool {
        self.minutes.values().any(|minute| !minute.fresh.is_empty())
    }

    fn drop_minutes(&mut self) {
        self.is_coarse = true;
        self.minutes.retain(|_, minute| {
            (minute.rollup, minute.rolled) = (None, Vec::new());
            !minute.fresh.is_empty()
        });
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seal {
    pub books: File,
    /// Unless they are as before.
    pub names: Option<File>,
    /// By minute.
    pub seconds: Vec<(u64, Part)>,
    pub holes: Option<(Range<u64>, File)>,
    pub awaited: Option<File>,
    pub progress: Progress,
    /// The oldest earlier seal whose file of the books is still needed, or 0 if none is.
    pub books_from: u64,
    /// Whether its leader found [`Manifest::has_torn_books`], and began with none.
    pub forgets: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Edit {
    Seal(Box<Seal>),
    /// The new rollup of the minute, or of its hour if that is coarse, has so many of its fresh files too.
    RollMinute {
        minute: u64,
        fresh: usize,
        rollup: File,
    },
    RollHour {
        hour: u64,
        rollup: File,
    },
    /// One file takes the place of some files of holes.
    MergeHoles {
        merged: Range<usize>,
        into: File,
    },
    DropSeconds {
        minute: u64,
    },
    DropMinutes {
        hour: u64,
    },
    DropHour {
        hour: u64,
    },
    /// As `GiveUp`, but a lost second takes its whole minute's coverage with it.
    Lose(Vec<File>),
    Fence,
    Import(Imported),
    GiveUp(Vec<File>),
    ImportLate(Box<Late>),
}

/// An entry of the Raft log. It applies only to the manifest that it was drafted from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub(crate) number: u64,
    pub(crate) edit: Edit,
}

impl Change {
    /// Voids every draft that is under way. A server that has started commits one, since it may have said that it
    /// stored files which its disk no longer has. After that, it is whole once [`Manifest::wanted`] is empty.
    pub fn fence() -> Self {
        Self { number: 0, edit: Edit::Fence }
    }

    pub(crate) fn lane(&self) -> Lane {
        if matches!(self.edit, Edit::Seal(_)) { Lane::Seals } else { Lane::Upkeep }
    }
}

/// Another change came first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the history has changed since this was drafted")]
pub struct Stale;

/// The agreed history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The last change of each lane.
    numbers: [u64; 2],
    pub(crate) books: Option<File>,
    pub(crate) names: Option<File>,
    pub(crate) progress: Progress,
    pub(crate) hours: BTreeMap<u64, Hour>,
    /// They add up, and each has the seconds that it spans.
    pub(crate) holes: Vec<(Range<u64>, File)>,
    /// The holes in the seconds that are not settled, if there are any. Each seal replaces it.
    pub(crate) awaited: Option<File>,
    /// Seconds of which something has been dropped or lost, and which so have no coverage.
    pub(crate) blind: Ranges,
    /// Deltas that were made in these seconds may have been counted by books that are lost.
    pub(crate) forgotten: Range<u64>,
    /// The pages that come before [`Manifest::books`], the oldest first.
    pub(crate) earlier_books: Vec<File>,
    /// Whether one of those is lost. The leader that wrote it still has the books, and writes them again.
    pub(crate) has_torn_books: bool,
    /// Whether it has taken in a history that it began without.
    pub(crate) has_late_import: bool,
}

impl Manifest {
    pub(crate) fn number(&self, lane: Lane) -> u64 {
        self.numbers[lane as usize]
    }

    /// The ledger may forget the lives that ended before this second.
    pub fn settled_until(&self) -> u64 {
        self.progress.until
    }

    /// The seconds before this have their coverage so far.
    pub fn heard_until(&self) -> u64 {
        self.progress.heard_until.max(self.progress.until)
    }

    /// Its encoding with a checksum, for a copy outside the log.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = tailbound_codec::encode(self);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Reads that back, unless it is damaged.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        tailbound_codec::decode(body).ok().filter(|_| xxh3_64(body).to_le_bytes() == *checksum)
    }

    /// Applies a committed change.
    pub fn apply(&mut self, change: &Change) -> Result<(), Stale> {
        if change.edit != Edit::Fence && change.number != self.number(change.lane()) + 1 {
            return Err(Stale);
        }
        match change.edit {
            Edit::Seal(ref seal) => self.seal(seal),
            Edit::RollMinute { minute, fresh, rollup } => {
                self.roll_minute(minute, fresh, rollup).ok_or(Stale)?;
            }
            Edit::RollHour { hour, rollup } => {
                self.hours.get_mut(&hour).ok_or(Stale)?.rollup = Some(rollup);
            }
            Edit::MergeHoles { ref merged, into } => {
                let spans =
                    self.holes.get(merged.clone()).ok_or(Stale)?.iter().map(|it| it.0.clone());
                let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
                self.holes.splice(merged.clone(), [(span.ok_or(Stale)?, into)]);
            }
            Edit::DropSeconds { minute } => {
                let hour = self.hours.get_mut(&Tier::Hour.start(minute)).ok_or(Stale)?;
                let minute = hour.minutes.get_mut(&minute).ok_or(Stale)?;
                (minute.is_coarse, minute.rolled) = (true, Vec::new());
            }
            Edit::DropMinutes { hour } => self.hours.get_mut(&hour).ok_or(Stale)?.drop_minutes(),
            Edit::DropHour { hour } => {
                self.hours.remove(&hour);
                self.blind.insert(Tier::Hour.seconds(hour));
            }
            Edit::Import(ref imported) => self.import(imported),
            Edit::ImportLate(ref late) => self.import_late(late),
            Edit::Lose(ref files) => files.iter().for_each(|file| self.lose(*file, u64::MAX)),
            Edit::GiveUp(ref files) => files.iter().for_each(|file| self.lose(*file, 0)),
            Edit::Fence => self.void_seal(),
        }
        self.blind.widen_to(MAX_BLIND_STRETCHES);
        self.numbers[change.lane() as usize] += 1;
        Ok(())
    }

    fn seal(&mut self, seal: &Seal) {
        let Seal { books, names, seconds, holes, awaited, progress, books_from, forgets } = seal;
        if *forgets {
            self.forgotten = self.forgotten_without_books();
        }
        self.earlier_books.extend(self.books);
        self.earlier_books.retain(|page| *books_from != 0 && page.number >= *books_from);
        self.has_torn_books &= *books_from != 0;
        (self.books, self.awaited, self.progress) = (Some(*books), *awaited, progress.clone());
        self.names = names.or(self.names);
        self.holes.extend(holes.clone());
        for &(start, part) in seconds {
            let hour = self.hours.entry(Tier::Hour.start(start)).or_default();
            let minute = hour.minutes.entry(start).or_default();
            if minute.fresh.is_empty() {
                minute.fresh_since = progress.age;
            }
            minute.fresh.push(part);
            (minute.written, hour.written) = (progress.age, progress.age);
        }
    }

    fn roll_minute(&mut self, start: u64, fresh: usize, rollup: File) -> Option<()> {
        let hour = self.hours.get_mut(&Tier::Hour.start(start))?;
        let minute = hour.minutes.get_mut(&start).filter(|it| fresh <= it.fresh.len())?;
        let rolled = Vec::from_iter(minute.fresh.drain(..fresh));
        minute.fresh_since = minute.written;
        if hour.is_coarse {
            hour.rollup = Some(rollup);
            hour.drop_minutes();
        } else {
            (minute.rollup, hour.rollup) = (Some(rollup), None);
            minute.rolled.extend(rolled.into_iter().filter(|_| !minute.is_coarse));
        }
        Some(())
    }

    /// The ledger has had to forget lives in these seconds before they were settled, so they get no coverage.
    pub fn doubt(&mut self, seconds: Range<u64>) {
        self.blind.insert(seconds);
        self.blind.widen_to(MAX_BLIND_STRETCHES);
    }

    /// What a server that has only the `held` files can say. Coverage shows what the others hold.
    pub fn within(&self, held: &BTreeSet<File>) -> Self {
        let mut rest = self.clone();
        self.wanted(held).for_each(|file| rest.lose(file, 0));
        rest
    }

    /// What [`Manifest::forgotten`] becomes if the books are lost now.
    pub(crate) fn forgotten_without_books(&self) -> Range<u64> {
        self.progress.latest.saturating_sub(MEMORY)..self.progress.latest + HOSTS_AHEAD_SECONDS
    }

    /// The seal that is under way can no longer commit, so the sealer goes on from this manifest.
    pub(crate) fn void_seal(&mut self) {
        self.numbers[Lane::Seals as usize] += 1;
    }

    /// Does without a file, by its finer or coarser copy if it has one. A part's loss blinds the seconds of `also` too.
    fn lose(&mut self, file: File, also: u64) {
        if self.books.take_if(|books| *books == file).is_some() {
            self.forgotten = self.forgotten_without_books();
            (self.earlier_books, self.has_torn_books) = (Vec::new(), false);
            self.numbers[Lane::Seals as usize] += 1;
        }
        if self.earlier_books.contains(&file) {
            (self.earlier_books, self.has_torn_books) = (Vec::new(), true);
        }
        if self.awaited.take_if(|awaited| *awaited == file).is_some() {
            self.progress.heard_until = self.progress.until;
        }
        if self.names.take_if(|names| *names == file).is_some() {
            self.numbers[Lane::Seals as usize] += 1;
        }
        for (span, _) in self.holes.extract_if(.., |(_, holes)| *holes == file) {
            self.blind.insert(span);
        }
        for (&start, hour) in &mut self.hours {
            if hour.rollup.take_if(|it| *it == file).is_some() && hour.is_coarse {
                self.blind.insert(Tier::Hour.seconds(start));
            }
            let is_lost_for_good = |it: &Minute| it.rollup == Some(file) && it.is_coarse;
            if hour.rollup.is_some() && hour.minutes.values().any(is_lost_for_good) {
                hour.drop_minutes();
            }
            for (&start, minute) in &mut hour.minutes {
                for part in minute.fresh.extract_if(.., |it| it.file == file) {
                    let bits = part.seconds | also;
                    let lost =
                        Tier::Minute.seconds(start).filter(|it| bits >> (it - start) & 1 == 1);
                    lost.for_each(|second| self.blind.insert(second..second + 1));
                }
                if is_lost_for_good(minute) {
                    self.blind.insert(Tier::Minute.seconds(start));
                }
                if minute.rollup.take_if(|it| *it == file).is_some() {
                    minute.fresh.append(&mut minute.rolled);
                    hour.rollup = None;
                }
                if minute.rolled.iter().any(|it| it.file == file) {
                    (minute.is_coarse, minute.rolled) = (true, Vec::new());
                }
            }
        }
    }

    /// Every file of the history, the books and the latest dates first.
    pub fn files(&self) -> impl Iterator<Item = File> {
        let dated = self.hours.values().rev().flat_map(|hour| {
            let minutes = hour.minutes.values().rev();
            let finer =
                minutes.flat_map(|it| it.rollup.iter().chain(it.parts().map(|it| &it.file)));
            hour.rollup.iter().chain(finer)
        });
        self.books
            .iter()
            .chain(&self.earlier_books)
            .chain(&self.names)
            .chain(&self.awaited)
            .chain(self.holes.iter().map(|(_, file)| file))
            .chain(dated)
            .copied()
    }

    /// The files that a server which has `held` should copy from its peers, the most pressing first.
    pub fn wanted(&self, held: &BTreeSet<File>) -> impl Iterator<Item = File> {
        self.files().filter(|file| !held.contains(file))
    }

    /// Those of `held` that neither this manifest nor any later one names. It may be out of date by any amount.
    pub fn garbage(&self, held: &BTreeSet<File>) -> Vec<File> {
        let named = BTreeSet::from_iter(self.files());
        // A leader drafts a number only if no earlier term's change of that number can commit any more.
        let is_overtaken = |file: &File| {
            let mut same = held
                .range(file..)
                .take_while(|it| (it.lane, it.number) == (file.lane, file.number));
            same.any(|other| other.term > file.term)
        };
        let is_decided = |file: &File| file.number <= self.number(file.lane) || is_overtaken(file);
        held.iter().filter(|file| !named.contains(file) && is_decided(file)).copied().collect()
    }
}
