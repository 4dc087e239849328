//! Correcting what hosts were taken to run in seconds that they had not reported, by their own word or the ledger's.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use tailbound_model::{HostName, Incarnation, JobId};

use super::History;
use crate::{
    Contributor,
    hub::{
        corrections::{
            Correction::{Doubted, Excused, Presumed},
            Corrections,
        },
        expected::{BeforeGap, Gap},
        refill::{Books, Snapshot},
        rosters::{Running, beyond},
    },
};

/// A revision changes a cell in each of its seconds, and a wrong clock can make a debt years long.
const MAX_REVISED_SECONDS: u64 = 3600;
/// By this long after an outage, a server has applied its whole log.
const REPLAYED_SECONDS: u64 = 60;

impl Books {
    /// The admitted delta `one` closes `second`, in which its host ran `jobs`.
    pub(super) fn close(
        &mut self,
        one: &Contributor,
        (second, jobs): (u64, &[JobId]),
        resending: &[(Incarnation, Range<u64>)],
        corrections: &mut Corrections,
    ) {
        let host = &one.host;
        // A task that a new agent does not list may have served into its first second.
        let mut before_first = (one.sequence == 1).then(|| self.taken_to_run(host, second));
        self.correct(host, (second, jobs), corrections);
        let inherited = resending.iter().map(|(start, _)| *start).collect();
        let cut_short =
            self.rosters.handle_closed((host, one.incarnation), inherited, second, jobs.to_vec());
        if let Some((old, last, old_jobs)) = cut_short {
            // If the old agent's next second is still to come, the last that was heard here is whole.
            if !resending.iter().any(|(it, closed)| *it == old && closed.contains(&(last + 1))) {
                old_jobs.iter().for_each(|job| corrections.note(last, *job, Doubted));
            }
            if self.dedup.through(one) >= one.sequence {
                before_first = Some(old_jobs);
            }
        } else if self.rosters.latest(host) == second {
            // It is the host's first agent here.
            return;
        }
        for job in beyond(&before_first.unwrap_or_default(), jobs) {
            corrections.note(second, job, Presumed);
        }
    }

    /// The job of each task that is expected of the host in a `second` that it has not closed.
    fn taken_to_run(&self, host: &HostName, second: u64) -> Vec<JobId> {
        if second > self.settled {
            return self.rosters.presumed(host, second);
        }
        let owed = self.debts.at(host, second).map_or(&[][..], |(_, jobs)| jobs);
        let listed = self.listed_in_gap(host, second).unwrap_or_default();
        [owed, &beyond(listed, owed)].concat()
    }

    /// The host ran `jobs` in `second`. Notes the `corrections` to what was expected of it, in that
    /// second and in those after it that it still owes.
    fn correct(
        &mut self,
        host: &HostName,
        (second, jobs): (u64, &[JobId]),
        corrections: &mut Corrections,
    ) {
        let paid = self.debts.pay(host, second);
        paid.iter()
            .flat_map(|jobs| &**jobs)
            .for_each(|job| corrections.note(second, *job, Excused));
        let listed = self.listed_in_gap(host, second);
        for ended in beyond(listed.unwrap_or_default(), jobs) {
            corrections.note(second, ended, Excused);
        }
        let Some(presumed) = paid else { return };
        // A gap expects its tasks by itself, and one of an earlier release does not say on which hosts.
        let in_gap = self.gaps.iter().any(|gap| gap.seconds.contains(&second));
        let listed = match listed {
            None if in_gap => return,
            listed => listed.unwrap_or_default(),
        };
        let started = beyond(&beyond(jobs, listed), &presumed);
        let ended = beyond(&presumed, jobs);
        let next = self.debts.at(host, second + 1).filter(|(_, owed)| **owed == *presumed);
        if let Some((seconds, _)) = next.filter(|_| started.len() + ended.len() > 0) {
            self.revise(host, second + 1..seconds.end, (&started, &ended), corrections);
        }
    }

    /// In `seconds`, which lie within one of its debts, the host also ran the `started` and not the `ended`.
    fn revise(
        &mut self,
        host: &HostName,
        seconds: Range<u64>,
        (started, ended): (&[JobId], &[JobId]),
        corrections: &mut Corrections,
    ) {
        let rest = seconds.end.min(seconds.start.saturating_add(MAX_REVISED_SECONDS))..seconds.end;
        let revised = seconds.start..rest.start;
        self.debts.revise(host, revised.clone(), |owed| [&beyond(owed, ended), started].concat());
        for second in revised {
            started.iter().for_each(|job| corrections.note(second, *job, Presumed));
            ended.iter().for_each(|job| corrections.note(second, *job, Excused));
        }
        if rest.is_empty() || started.is_empty() {
            return;
        }
        // So long a debt lies in a gap. A second one over the rest of it expects these tasks too.
        let Some((gap, before)) = self.gap_at(rest.start) else { return };
        let (mut tasks, mut listed) = (gap.tasks.clone(), (*before.listed).clone());
        started.iter().for_each(|job| *tasks.entry(*job).or_default() += 1);
        listed.entry(host.clone()).or_default().extend(started);
        self.push_gap(Gap { seconds: rest, tasks }, listed);
    }

    /// The latest gap that `second` lies in, if it says which hosts its tasks were on.
    fn gap_at(&self, second: u64) -> Option<(&Gap, &BeforeGap)> {
        let gap = self.gaps.iter().rfind(|gap| gap.seconds.contains(&second))?;
        Some((gap, self.before_gaps.iter().rfind(|it| it.start == gap.seconds.start)?))
    }

    /// Cuts `seconds` wherever a gap begins or ends.
    fn by_gap(&self, seconds: Range<u64>) -> Vec<Range<u64>> {
        let edges = self.gaps.iter().flat_map(|gap| [gap.seconds.start, gap.seconds.end]);
        let inner = edges.filter(|edge| seconds.contains(edge));
        let cuts = BTreeSet::from_iter(inner.chain([seconds.start, seconds.end]));
        cuts.iter().zip(cuts.iter().skip(1)).map(|(start, end)| *start..*end).collect()
    }

    /// The job of each task that a gap expects of the host in `second`.
    fn listed_in_gap(&self, host: &HostName, second: u64) -> Option<&[JobId]> {
        Some(self.gap_at(second)?.1.listed.get(host).map_or(&[][..], Vec::as_slice))
    }

    /// Of the earlier gaps' lists it keeps the hosts that still owe some of their seconds.
    pub(super) fn push_gap(&mut self, gap: Gap, listed: Running) {
        let Self { gaps, before_gaps, debts, .. } = self;
        let gaps = Arc::make_mut(gaps);
        gaps.drain(..gaps.len().saturating_sub(super::settling::MAX_GAPS));
        before_gaps.retain_mut(|before| {
            let own = gaps.iter().rfind(|gap| gap.seconds.start == before.start);
            let Some(Gap { seconds, .. }) = own else { return false };
            Arc::make_mut(&mut before.listed)
                .retain(|host, _| debts.within(host, seconds).next().is_some());
            true
        });
        before_gaps.push(BeforeGap { start: gap.seconds.start, listed: listed.into() });
        gaps.push(gap);
    }
}

impl History {
    /// Whether [`History::handle_started`] has anything to do.
    pub fn has_just_missed_seconds(&self) -> bool {
        self.state.books.settled < self.unwatched.end.saturating_add(REPLAYED_SECONDS)
    }

    /// Takes the job of each task that the ledger has running on `host`, and a second from which it has run.
    /// The host may have been unable to tell of one before this replica's last stop, and may never.
    pub fn handle_started(&mut self, host: &HostName, mut tasks: Vec<(JobId, u64)>) {
        let Snapshot { books, store } = &mut self.state;
        let mut corrections = Corrections::default();
        tasks.sort_unstable();
        for of_job in tasks.chunk_by(|a, b| a.0 == b.0) {
            for (earlier, &(job, from)) in of_job.iter().enumerate() {
                let missed = from.max(self.unwatched.start)..self.unwatched.end;
                let debts = Vec::from_iter(books.debts.within(host, &missed));
                for seconds in Vec::from_iter(debts.into_iter().flat_map(|it| books.by_gap(it))) {
                    let expected = books.taken_to_run(host, seconds.start);
                    if expected.iter().filter(|it| **it == job).count() <= earlier {
                        books.revise(host, seconds, (&[job], &[]), &mut corrections);
                    }
                }
            }
        }
        corrections.into_cells().for_each(|(second, job, more)| store.add(second, job, more));
    }
}
