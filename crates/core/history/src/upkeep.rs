//! What the leader does next to keep the history small and quick to read.

use std::{collections::BTreeSet, ops::Range};

use tailbound_feed::Tier;

use crate::{
    Change, Draft, File, Files, Lane, Manifest, Unreadable,
    manifest::{Edit, Hour, Minute},
    overlap, rollup,
};

/// By then a minute has all of its seconds that are on time. Late ones are gathered for as long.
const ROLL_AFTER: u64 = 75;
/// A period that is this near to the present keeps its finer files whatever the limit, or its later seconds
/// could not be judged one by one.
const RECENT_SECONDS: u64 = 120;
/// Bounds the manifest.
const MAX_FILES: usize = 20_000;
/// Files of holes are merged once so many small ones have gathered.
const HOLES_GATHERED: usize = 8;

/// What upkeep has to work with.
#[derive(Clone, Debug)]
pub struct Means {
    /// The configured size. Only this ever costs counts.
    pub size: u64,
    /// What the disks have room for. It costs detail.
    pub disks: u64,
    /// The files that the leader cannot read now. They hold up only the chores that need them.
    pub lacking: BTreeSet<File>,
}

impl From<u64> for Means {
    fn from(size: u64) -> Self {
        Self { size, disks: u64::MAX, lacking: BTreeSet::new() }
    }
}

impl Means {
    /// The most that the files may take.
    pub fn max_bytes(&self) -> u64 {
        self.size.min(self.disks)
    }

    fn has(&self, files: impl IntoIterator<Item = File>) -> bool {
        files.into_iter().all(|file| !self.lacking.contains(&file))
    }
}

/// Why the history keeps less than it should.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// The disks cost detail.
    Disks,
    /// The configured size costs the oldest hours' counts.
    Size,
}

/// Upkeep begins to make room at this share of a limit.
fn aim(limit: u64) -> u64 {
    limit / 8 * 7
}

/// One step of [`Lane::Upkeep`].
#[derive(Clone, Debug, PartialEq)]
pub struct Chore(Step);

#[derive(Clone, Debug, PartialEq)]
enum Step {
    RollMinute(u64),
    RollHour(u64),
    MergeHoles(Range<usize>),
    Drop(Edit),
}

impl Chore {
    /// Does without files of which every server has said that it has no sound copy.
    pub fn give_up(files: Vec<File>) -> Self {
        Self(Step::Drop(Edit::GiveUp(files)))
    }

    /// The same as cluster version 3 has it, where a lost second takes its minute's coverage with it.
    pub fn lose(files: Vec<File>) -> Self {
        Self(Step::Drop(Edit::Lose(files)))
    }

    /// Whether it writes nothing. Such a chore should take the place of a draft that has not been proposed yet,
    /// since that may be waiting for room on the disks.
    pub fn only_drops(&self) -> bool {
        matches!(self.0, Step::Drop(_))
    }

    /// Does its reading and merging, which may take seconds, for the manifest that yielded it.
    pub fn draft(
        self,
        term: u64,
        manifest: &Manifest,
        files: &impl Files,
    ) -> Result<Draft, Unreadable> {
        let (number, mut made) = (manifest.number(Lane::Upkeep) + 1, Vec::new());
        let mut name = |content: bytes::Bytes| {
            made.push_mut((File::of((Lane::Upkeep, number, term), &content), content)).0
        };
        let edit = match self.0 {
            Step::RollMinute(minute) => {
                let hour = &manifest.hours[&Tier::Hour.start(minute)];
                let rollup = name(rollup::of_minute(files, hour, minute)?);
                Edit::RollMinute { minute, fresh: hour.minutes[&minute].fresh.len(), rollup }
            }
            Step::RollHour(hour) => Edit::RollHour {
                hour,
                rollup: name(rollup::of_hour(files, &manifest.hours[&hour], hour)?),
            },
            Step::MergeHoles(merged) => {
                let all = manifest.holes[merged.clone()].iter().map(|(_, file)| *file);
                Edit::MergeHoles {
                    merged,
                    into: name(rollup::of_holes(files, all, &manifest.blind)?),
                }
            }
            Step::Drop(edit) => edit,
        };
        Ok(Draft::new(Change { number, edit }, made))
    }
}

impl Manifest {
    /// The room that its files take on each server's disk.
    pub fn room(&self) -> u64 {
        self.files().map(|file| file.room()).sum()
    }

    /// The room that the hours' counts and their coverage take.
    pub fn counts_room(&self) -> u64 {
        let hours = self.hours.values().flat_map(|it| &it.rollup);
        hours.chain(self.holes.iter().map(|(_, file)| file)).map(File::room).sum()
    }

    /// Whether seals must wait for upkeep, so that the files stay within their limit and the last few minutes.
    pub fn is_full(&self, means: impl Into<Means>) -> bool {
        let means = means.into();
        self.is_over(means.max_bytes(), MAX_FILES) && self.next_chore(means).is_some()
    }

    fn is_over(&self, max_bytes: u64, max_files: usize) -> bool {
        self.room() > max_bytes || self.files().count() > max_files
    }

    /// The most pressing chore.
    pub fn next_chore(&self, means: impl Into<Means>) -> Option<Chore> {
        let means = &means.into();
        let is_crowded = |limit| self.is_over(aim(limit), MAX_FILES / 8 * 7);
        (self.expired().map(Step::Drop))
            .or_else(|| is_crowded(means.max_bytes()).then(|| self.make_room(means))?)
            .or_else(|| is_crowded(means.size).then(|| self.last_resort(means))?)
            .or_else(|| self.due(means))
            .map(Chore)
    }

    /// What has cost the history something that it should still have, or is about to.
    pub fn shortage(&self, means: &Means) -> Option<Shortage> {
        let is_due = |tier: Tier, start: u64| start + tier.kept() <= self.progress.until;
        let mut minutes = self.hours.values().flat_map(|hour| &hour.minutes);
        let is_thinned = minutes
            .any(|(at, it)| it.is_coarse && !is_due(Tier::Second, at.saturating_sub(120)))
            || self
                .hours
                .iter()
                .any(|(at, it)| it.is_coarse && !is_due(Tier::Minute, at.saturating_sub(7200)));
        // Each drop takes the files some way below the aim.
        let near = if is_thinned { means.disks / 4 } else { aim(means.disks) };
        let is_cut = self.hours.keys().next().is_some_and(|&first| {
            !is_due(Tier::Hour, first.saturating_sub(7200))
                && self.blind.iter().any(|it| it.start < first)
        });
        if is_cut && self.counts_room() > aim(means.size) / 4 {
            Some(Shortage::Size)
        } else {
            (means.disks < means.size && self.room() > near).then_some(Shortage::Disks)
        }
    }

    fn is_recent(&self, seconds: Range<u64>) -> bool {
        let until = self.progress.until;
        overlap(&seconds, &(until.saturating_sub(RECENT_SECONDS)..until + RECENT_SECONDS)) > 0
    }

    fn waited(&self, since: u64) -> u64 {
        self.progress.age.saturating_sub(since)
    }

    /// The minutes that are not recent and pass the test, the oldest first.
    fn old_minute(&self, test: impl Fn(&Minute) -> bool) -> Option<u64> {
        let mut all = self.hours.values().flat_map(|hour| &hour.minutes);
        all.find(|(at, it)| !self.is_recent(Tier::Minute.seconds(**at)) && test(it)).map(|it| *it.0)
    }

    /// The same for hours with nothing fresh.
    fn old_hour(&self, test: impl Fn(&Hour) -> bool) -> Option<u64> {
        let is_old =
            |at: u64, hour: &Hour| !self.is_recent(Tier::Hour.seconds(at)) && !hour.has_fresh();
        self.hours.iter().find(|(at, it)| test(it) && is_old(**at, it)).map(|it| *it.0)
    }

    fn seconds_to_drop(&self, after: u64) -> Option<Edit> {
        let is_spare = |it: &Minute| !it.rolled.is_empty() && it.fresh.is_empty();
        let minute = self.old_minute(|it| is_spare(it) && self.waited(it.written) >= after)?;
        Some(Edit::DropSeconds { minute })
    }

    fn minutes_to_drop(&self, after: u64) -> Option<Edit> {
        let is_spare = |it: &Hour| it.rollup.is_some() && !it.is_coarse;
        let hour = self.old_hour(|it| is_spare(it) && self.waited(it.written) >= after)?;
        Some(Edit::DropMinutes { hour })
    }

    fn hour_to_drop(&self, after: u64) -> Option<Edit> {
        Some(Edit::DropHour { hour: self.old_hour(|it| self.waited(it.written) >= after)? })
    }

    fn hour_to_roll(&self, after: u64, means: &Means) -> Option<Step> {
        let lacks = |it: &Hour| it.rollup.is_none() && !it.is_coarse;
        let can = |it: &Hour| means.has(it.minutes.values().filter_map(|it| it.rollup));
        self.old_hour(|it| lacks(it) && self.waited(it.written) >= after && can(it))
            .map(Step::RollHour)
    }

    fn minute_to_roll(&self, means: &Means, test: impl Fn(u64, &Minute) -> bool) -> Option<Step> {
        let hours = self.hours.values().filter(|it| !it.is_coarse || means.has(it.rollup));
        (hours.flat_map(|hour| &hour.minutes))
            .find(|(at, it)| !it.fresh.is_empty() && test(**at, it) && means.has(it.files()))
            .map(|(at, _)| Step::RollMinute(*at))
    }

    fn merge(&self, holes: Range<usize>, means: &Means) -> Option<Step> {
        means
            .has(self.holes[holes.clone()].iter().map(|it| it.1))
            .then_some(Step::MergeHoles(holes))
    }

    fn expired(&self) -> Option<Edit> {
        self.hour_to_drop(Tier::Hour.kept())
            .or_else(|| self.minutes_to_drop(Tier::Minute.kept()))
            .or_else(|| self.seconds_to_drop(Tier::Second.kept()))
    }

    /// Drops detail. Seconds may take half of the room, and the present's is not detail.
    fn make_room(&self, means: &Means) -> Option<Step> {
        let minutes = || self.hours.values().flat_map(|hour| hour.minutes.values());
        let seconds = minutes().flat_map(Minute::parts);
        let is_most = seconds.map(|it| it.file.room()).sum::<u64>() > aim(means.max_bytes()) / 2;
        let detail = (self.seconds_to_drop(0).filter(|_| is_most))
            .or_else(|| self.minutes_to_drop(0))
            .or_else(|| self.seconds_to_drop(0));
        (detail.map(Step::Drop))
            .or_else(|| {
                self.minute_to_roll(means, |at, _| !self.is_recent(Tier::Minute.seconds(at)))
            })
            .or_else(|| self.hour_to_roll(0, means))
    }

    /// Drops counts, once no detail is left to drop.
    fn last_resort(&self, means: &Means) -> Option<Step> {
        let (holes, aim) =
            (self.holes.iter().map(|(_, it)| it.room()).sum::<u64>(), aim(means.size));
        if holes > aim / 4 && self.holes.len() > 1 {
            return self.merge(0..self.holes.len(), means);
        }
        let lose =
            || self.holes.first().filter(|_| holes > aim / 2).map(|it| Edit::Lose(vec![it.1]));
        (self.counts_room() > aim / 2).then(|| self.hour_to_drop(0).or_else(lose))?.map(Step::Drop)
    }

    fn due(&self, means: &Means) -> Option<Step> {
        (self.minute_to_roll(means, |_, it| self.waited(it.fresh_since) >= ROLL_AFTER))
            .or_else(|| self.merge(self.holes_to_merge()?, means))
            .or_else(|| self.hour_to_roll(ROLL_AFTER, means))
    }

    /// The newest files, back to one that is larger than they all are. So each hole is rewritten a few times.
    fn holes_to_merge(&self) -> Option<Range<usize>> {
        let mut first = self.holes.len().checked_sub(HOLES_GATHERED)?;
        let bytes = |first: usize| self.holes[first..].iter().map(|(_, it)| it.room()).sum::<u64>();
        let is_small = |at: usize| self.holes[at].1.room() <= bytes(at + 1);
        if !is_small(first) {
            return None;
        }
        while first > 0 && is_small(first - 1) {
            first -= 1;
        }
        Some(first..self.holes.len())
    }
}
