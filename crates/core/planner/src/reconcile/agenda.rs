//! Which job the reconciler visits next.
//!
//! A job comes due when the ledger says that it has changed, when a host measures trouble at one of
//! its replicas, or when its timer runs out. Services that lack replicas have a line of their own,
//! in order of [`Shortage`], so that scarce room goes to the promise that is furthest short. Of the others,
//! those with a new version go first, since a large cell's round takes many seconds.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tailbound_ledger::HostId;
use tailbound_model::{JobId, Mono};
use tailbound_wire::{BudgetState, Resident};

use super::shortage::Shortage;
use crate::Survey;

/// The time between two looks for jobs that have come due.
const TICK: Duration = Duration::from_millis(200);
/// Each host adds this to the time between two looks at the digests: a second for 50,000.
const TIME_PER_HOST: Duration = Duration::from_micros(20);
/// Each replica in the cell adds this to the time between two visits to a job at rest, which only
/// learn its capacity and adjust its size. Those visits thus read 10,000 replicas a second.
const TIME_PER_REPLICA: Duration = Duration::from_micros(100);
/// Hosts measure this often.
const WINDOW: Duration = Duration::from_secs(1);
/// No job rests for longer. The fleet remembers whom a job called for twice as long.
const MAX_REST: Duration = Duration::from_secs(30);
/// One bad window may be noise.
const BAD_WINDOWS: u8 = 2;

/// How soon a job needs another visit if nothing happens to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Pace {
    /// It waits for a deadline or for a replica's proof.
    #[default]
    Active,
    /// It is new or lacks room, and each window may change that.
    Learning,
    Resting,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    /// The job's `modified_index` when it was last put in a line.
    seen: u64,
    /// Its `declared_index` then.
    declared: Option<u64>,
    /// Whether it has a new version, and every visit since has found something to do.
    is_edited: bool,
    visited: Mono,
    pace: Pace,
    is_in_line: bool,
    /// Its key in the line of short services.
    shortage: Option<Shortage>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Agenda {
    jobs: BTreeMap<JobId, Entry>,
    short: BTreeSet<(Reverse<Shortage>, JobId)>,
    /// The head of the `line`.
    edited: VecDeque<JobId>,
    line: VecDeque<JobId>,
    ticked: Mono,
    /// When the digests were last read.
    polled: Mono,
}

impl Agenda {
    /// Puts the jobs that have come due in line. It reads no replica of a job that is not due.
    pub(super) fn follow(&mut self, survey: &Survey) {
        let Survey { ledger, now, .. } = *survey;
        if now.since(self.ticked) < TICK {
            return;
        }
        self.ticked = now;
        let is_polling = now.since(self.polled) >= TIME_PER_HOST * ledger.host_slots();
        if is_polling {
            self.polled = now;
            self.note_trouble(survey);
        }
        let tended = Vec::from_iter(ledger.tended_from(JobId(0)));
        self.jobs.retain(|id, _| tended.binary_search_by_key(id, |job| job.id).is_ok());
        let replicas: usize = tended.iter().map(|job| job.live.len()).sum();
        let rest = (TIME_PER_REPLICA * replicas as u32).clamp(WINDOW, MAX_REST);
        // Short services try again together, so that new room is offered in order, and to all.
        let may_retry = self.short.is_empty();
        for job in tended {
            let entry = self.jobs.entry(job.id).or_default();
            let has_changed = entry.seen != job.modified_index;
            let is_due = match entry.pace {
                _ if entry.is_in_line || entry.shortage.is_some() && !may_retry => false,
                Pace::Active => is_polling,
                Pace::Learning => now.since(entry.visited) >= WINDOW,
                Pace::Resting => now.since(entry.visited) >= rest,
            };
            if !has_changed && !is_due {
                continue;
            }
            entry.seen = job.modified_index;
            let declared = entry.declared.replace(job.declared_index);
            entry.is_edited |= declared.is_some_and(|index| index != job.declared_index);
            if let Some(before) = std::mem::replace(&mut entry.shortage, Shortage::of(survey, job))
            {
                self.short.remove(&(Reverse(before), job.id));
            }
            if let Some(shortage) = entry.shortage {
                self.short.insert((Reverse(shortage), job.id));
            } else if entry.is_edited && has_changed && !self.edited.contains(&job.id) {
                if std::mem::replace(&mut entry.is_in_line, true) {
                    self.line.retain(|id| *id != job.id);
                }
                self.edited.push_back(job.id);
            } else if !std::mem::replace(&mut entry.is_in_line, true) {
                self.line.push_back(job.id);
            }
        }
    }

    fn note_trouble(&mut self, survey: &Survey) {
        let is_troubled = |it: &&Resident| {
            it.budget.bad_for >= BAD_WINDOWS || it.budget.state == BudgetState::Breached
        };
        let hosts = (0..survey.ledger.host_slots()).map(|id| survey.ledger.host(HostId(id)));
        for (view, _) in hosts.filter_map(|host| survey.fresh(host)) {
            for resident in view.digest.residents.iter().filter(is_troubled) {
                self.jobs.entry(resident.job).and_modify(|entry| entry.pace = Pace::Active);
            }
        }
    }

    /// The service that is furthest short, of those that are due.
    pub(super) fn next_short(&mut self) -> Option<JobId> {
        self.short.pop_first().map(|(_, id)| id)
    }

    /// The next of the other jobs. One that has become short while it waited is left
    /// for the next look, or it would jump that line.
    pub(super) fn next_other(&mut self, survey: &Survey) -> Option<JobId> {
        std::iter::from_fn(|| self.edited.pop_front().or_else(|| self.line.pop_front())).find(
            |id| {
                self.jobs.get_mut(id).zip(survey.ledger.job(*id)).is_some_and(|(entry, job)| {
                    entry.is_in_line = false;
                    entry.shortage.is_none()
                        && (entry.seen == job.modified_index || Shortage::of(survey, job).is_none())
                })
            },
        )
    }

    pub(super) fn is_pressing(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|entry| entry.is_edited || entry.shortage.is_some())
    }

    pub(super) fn note_visit(&mut self, job: JobId, now: Mono, pace: Pace, changes: usize) {
        if let Some(entry) = self.jobs.get_mut(&job) {
            entry.visited = now;
            entry.is_edited &= changes > 0;
            entry.pace = if entry.shortage.is_some() { Pace::Active } else { pace };
        }
    }
}
