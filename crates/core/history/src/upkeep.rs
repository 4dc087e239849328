//! What the leader does next to keep the history small and quick to read.

use std::ops::Range;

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

    /// Whether seals must wait for upkeep, so that the files stay within `max_bytes` and the last few minutes.
    pub fn is_full(&self, max_bytes: u64) -> bool {
        self.is_over(max_bytes, MAX_FILES) && self.next_chore(max_bytes).is_some()
    }

    fn is_over(&self, max_bytes: u64, max_files: usize) -> bool {
        self.room() > max_bytes || self.files().count() > max_files
    }

    /// The most pressing chore. Upkeep begins to make room at seven eighths of `max_bytes`.
    pub fn next_chore(&self, max_bytes: u64) -> Option<Chore> {
        let aim = max_bytes / 8 * 7;
        let is_crowded = self.is_over(aim, MAX_FILES / 8 * 7);
        let step = self.expired().map(Step::Drop);
        let step = step.or_else(|| is_crowded.then(|| self.make_room(aim)).flatten());
        step.or_else(|| self.due()).map(Chore)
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

    fn hour_to_roll(&self, after: u64) -> Option<Step> {
        let lacks = |it: &Hour| it.rollup.is_none() && !it.is_coarse;
        self.old_hour(|it| lacks(it) && self.waited(it.written) >= after).map(Step::RollHour)
    }

    fn expired(&self) -> Option<Edit> {
        self.hour_to_drop(Tier::Hour.kept())
            .or_else(|| self.minutes_to_drop(Tier::Minute.kept()))
            .or_else(|| self.seconds_to_drop(Tier::Second.kept()))
    }

    /// Seconds may take half of the room. No count goes while any detail can, and the present's is not detail.
    fn make_room(&self, aim: u64) -> Option<Step> {
        let minutes = || self.hours.values().flat_map(|hour| hour.minutes.values());
        let seconds = minutes().flat_map(Minute::parts);
        let is_most = seconds.map(|it| it.file.room()).sum::<u64>() > aim / 2;
        let detail = (self.seconds_to_drop(0).filter(|_| is_most))
            .or_else(|| self.minutes_to_drop(0))
            .or_else(|| self.seconds_to_drop(0));
        let rolled = || self.old_minute(|it| !it.fresh.is_empty()).map(Step::RollMinute);
        let holes: u64 = self.holes.iter().map(|(_, file)| file.room()).sum();
        let hours: u64 = self.hours.values().flat_map(|it| &it.rollup).map(File::room).sum();
        let last_resort = || match self.holes.first() {
            Some(_) if holes > aim / 4 && self.holes.len() > 1 => {
                Some(Step::MergeHoles(0..self.holes.len()))
            }
            _ if hours + holes > aim / 2 => (self.hour_to_drop(0))
                .or_else(|| {
                    self.holes.first().filter(|_| holes > aim / 2).map(|it| Edit::Lose(vec![it.1]))
                })
                .map(Step::Drop),
            _ => None,
        };
        detail.map(Step::Drop).or_else(rolled).or_else(|| self.hour_to_roll(0)).or_else(last_resort)
    }

    fn due(&self) -> Option<Step> {
        let mut minutes = self.hours.values().flat_map(|hour| &hour.minutes);
        let minute = minutes
            .find(|(_, it)| !it.fresh.is_empty() && self.waited(it.fresh_since) >= ROLL_AFTER);
        (minute.map(|(start, _)| Step::RollMinute(*start)))
            .or_else(|| self.holes_to_merge().map(Step::MergeHoles))
            .or_else(|| self.hour_to_roll(ROLL_AFTER))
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
