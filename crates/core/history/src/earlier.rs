//! Another history than the cluster's, as the server that holds it sees it: what it has, and what of that is owed.

use std::{collections::BTreeMap, ops::Range};

use tailbound_feed::{Stored, Tier};
use tailbound_model::JobId;

use crate::{
    Exported, File, Files, Lane, Manifest, Ranges, Unreadable,
    block::Reader,
    file::load,
    manifest::{Hour, Minute},
    overlap, rollup,
};

/// A second, a minute or an hour, and its first second.
pub type Period = (Tier, u64);

/// A delta may have spans of so many seconds before it was made.
const LATE_SECONDS: u64 = 60;

impl Minute {
    pub(crate) fn files(&self) -> impl Iterator<Item = File> {
        self.rollup.into_iter().chain(self.parts().map(|it| it.file))
    }
}

impl Hour {
    pub(crate) fn files(&self) -> impl Iterator<Item = File> {
        self.rollup.into_iter().chain(self.minutes.values().flat_map(Minute::files))
    }
}

impl Manifest {
    /// The shortest periods that it has cells of, oldest first, each with the files that add up to it.
    fn slices(&self) -> Vec<(Period, Vec<File>)> {
        let mut all = Vec::new();
        for (&start, hour) in &self.hours {
            if hour.is_coarse {
                all.push(((Tier::Hour, start), hour.files().collect()));
                continue;
            }
            for (&start, minute) in &hour.minutes {
                if minute.is_coarse {
                    all.push(((Tier::Minute, start), minute.files().collect()));
                    continue;
                }
                all.extend((0..Tier::Minute.length()).map(|bit| {
                    let parts = minute.parts().filter(|it| it.seconds >> bit & 1 == 1);
                    ((Tier::Second, start + bit), Vec::from_iter(parts.map(|it| it.file)))
                }));
            }
        }
        all.retain(|(_, files)| !files.is_empty());
        all
    }

    /// The periods that it has cells of, oldest first.
    pub fn periods(&self) -> Vec<Period> {
        self.slices().into_iter().map(|(period, _)| period).collect()
    }

    /// The seconds of which something was lost, in hours that are still kept.
    pub(crate) fn lost(&self) -> Ranges {
        let mut lost = Ranges::default();
        for blind in self.blind.iter() {
            for (&hour, _) in self.hours.range(Tier::Hour.start(blind.start)..blind.end) {
                lost.insert(blind.start.max(hour)..blind.end.min(Tier::Hour.seconds(hour).end));
            }
        }
        lost
    }

    /// The seconds that take nothing from another history: those with cells, those that have been dropped, and those
    /// still to be settled. Two histories may have counted the same request, so their cells are never added up.
    pub(crate) fn taken(&self) -> Ranges {
        let (mut taken, lost) = (Ranges::default(), self.lost());
        self.periods().into_iter().for_each(|(tier, start)| taken.insert(tier.seconds(start)));
        self.blind.iter().flat_map(|it| lost.gaps(it)).for_each(|dropped| taken.insert(dropped));
        taken.insert(self.progress.until..u64::MAX);
        taken
    }

    /// Those of another history's `periods` that this one has a place for.
    pub fn owed(&self, periods: &[Period]) -> Vec<Period> {
        let taken = self.taken();
        periods.iter().copied().filter(|period| is_free(&taken, *period)).collect()
    }

    /// If any of the `periods` is owed, the seconds in which hosts made the deltas that those may have counted.
    pub fn owed_deltas(&self, periods: &[Period]) -> Option<Range<u64>> {
        let (owed, end) = (self.owed(periods), |(tier, start): &Period| tier.seconds(*start).end);
        Some(owed.first()?.1..(end(owed.last()?) + LATE_SECONDS).min(end(periods.last()?) + 1))
    }

    /// Those of a folder's `strays`, which this manifest does not name, that may be no leftovers of its own history.
    /// The folder's last manifest was `saved`. Ask after a [fence](crate::Change::fence).
    pub fn foreign(&self, saved: Option<&Self>, strays: &[File]) -> Vec<File> {
        let is_own = saved.is_none_or(|saved| {
            let held = saved.within(&strays.iter().copied().collect());
            [Lane::Seals, Lane::Upkeep].iter().all(|it| saved.number(*it) <= self.number(*it))
                && saved.progress.age <= self.progress.age
                && saved.progress.first.is_none_or(|first| self.progress.first <= Some(first))
                && self.owed(&held.periods()).is_empty()
        });
        strays.iter().copied().filter(|it| !is_own || it.number > self.number(it.lane)).collect()
    }

    /// The files without which no cell of it can be judged.
    pub fn undated(&self) -> impl Iterator<Item = File> {
        self.names.into_iter().chain(self.holes.iter().map(|(_, file)| *file))
    }

    /// Gives `visit` its cells and its holes. Its books stay behind.
    pub fn export<E: From<Unreadable>>(
        &self,
        files: &impl Files,
        mut visit: impl FnMut(Exported) -> Result<(), E>,
    ) -> Result<(), E> {
        for ((tier, start), parts) in self.slices() {
            let mut cells = BTreeMap::<JobId, Stored>::new();
            for mut reader in Reader::open_all(files, parts)? {
                while let Some(job) = Reader::next_job([&reader]) {
                    let own = reader.take(job)?.unwrap_or_default().cells.into_iter();
                    own.filter(|(second, _)| tier != Tier::Second || *second == start)
                        .for_each(|(_, cell)| rollup::add(&mut cells, job, cell));
                }
            }
            visit(Exported::Slice(tier, start, cells.into_iter().collect()))?;
        }
        let mut readers = Reader::open_all(files, self.holes.iter().map(|(_, file)| *file))?;
        while let Some(job) = Reader::next_job(&readers) {
            let [holes, doubts] = rollup::holes(&mut readers, job)?.map(|all| {
                all.runs().filter_map(|(run, it)| Some((job, run, it.try_into().ok()?))).collect()
            });
            visit(Exported::Holes(holes))?;
            visit(Exported::Doubts(doubts))?;
        }
        let (names, until) = (load(files, self.names)?, self.progress.until);
        visit(Exported::End { names, known: self.known(), until })
    }
}

pub(crate) fn is_free(taken: &Ranges, (tier, start): Period) -> bool {
    taken.iter().all(|it| overlap(&it, &tier.seconds(start)) == 0)
}
