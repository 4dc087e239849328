//! Which run of a job stands for a scheduled time, among extra runs and across new versions.

use tailbound_model::{JobId, JobKey, JobSpec, UnixMillis};

use super::{BatchRun, Occasion};
use crate::{Job, Ledger};

impl BatchRun {
    /// Whether it is of a version with no schedule, or began before the ledger recorded occasions.
    pub(super) fn is_plain(&self) -> bool {
        self.scheduled.is_none() && !self.extra
    }
}

impl Job {
    /// The run that has been cut short, and has yet to start again.
    fn cut_run(&self) -> Option<&BatchRun> {
        let next = self.restarted_run()?;
        self.runs.iter().find(|run| run.repeated_as == Some(next))
    }

    /// The one run that would start again after a new version.
    pub(crate) fn run_to_repeat(&self) -> Option<u32> {
        let open = self.runs.iter().filter(|run| run.is_open());
        let foremost = open.max_by_key(|run| (run.scheduled.is_some(), !run.extra));
        self.cut_run().or(foremost).map(|run| run.id)
    }

    /// The run that has taken the place of run `id`, or else that run.
    fn last_repeat(&self, id: u32) -> u32 {
        let repeats = std::iter::successors(Some(id), |id| self.run_numbered(*id)?.repeated_as);
        repeats.last().unwrap_or(id)
    }

    /// Its run of `time`, which its schedule names. If it had none, this is a run that has not begun.
    fn run_of_time(&self, time: UnixMillis) -> u32 {
        let dated = || self.runs.iter().rev().filter_map(|run| Some((run.scheduled?, run.id)));
        // A wrong clock may have dated much older runs later.
        if let Some((_, first)) = dated().take_while(|(at, _)| *at >= time).min() {
            return self.last_repeat(first);
        }
        let may_be_undated = !self.stopped && dated().next().is_none();
        match self.runs.iter().rfind(|run| run.is_plain()) {
            _ if may_be_undated && self.runs.iter().all(BatchRun::is_plain) => self.run_to_follow(),
            Some(run) if may_be_undated => self.last_repeat(run.id),
            _ => self.restarted_run().or(self.runs().last().map(|run| run.id)).unwrap_or(0) + 1,
        }
    }
}

impl Ledger {
    pub(super) fn records_occasions(&self) -> bool {
        self.cluster_version() >= 2
    }

    /// The run of `job` that a scheduled run of `time` follows, if the job's schedule `names_it` too.
    pub fn run_of_time(
        &self,
        job: &JobKey,
        time: UnixMillis,
        names_it: impl FnOnce(&JobSpec) -> bool,
    ) -> Option<u32> {
        self.with_job(job, |job| names_it(job.spec()).then(|| job.run_of_time(time)))?
    }

    /// Completes a new `run` of a job with a schedule.
    pub(super) fn note_occasion(&self, job: &Job, run: &mut BatchRun, occasion: Occasion) {
        if job.schedule().is_none() || !self.records_occasions() {
            return;
        }
        let cut = job.cut_run();
        run.scheduled = cut.and_then(|cut| cut.scheduled);
        run.awaits_cut_tasks = occasion == Occasion::Repeat && !job.live.is_empty();
        match (occasion, cut) {
            (Occasion::Schedule, _) => run.scheduled = Some(self.stamp.wall),
            (Occasion::Request, _) | (_, Some(BatchRun { extra: true, .. })) => run.extra = true,
            (Occasion::Repeat, Some(cut)) => {
                for (name, awaited) in &mut run.awaits {
                    let tied = |job: &Job| {
                        let tied = job.last_repeat(*cut.follows.get(name)?);
                        job.state_of_run(tied).filter(|_| self.version_to_follow(job).is_none())?;
                        Some(tied)
                    };
                    *awaited = self.with_job(name, tied).flatten().unwrap_or(*awaited);
                }
            }
            (Occasion::Repeat, None) => {}
        }
        run.follows = run.awaits.iter().cloned().collect();
    }

    /// Has a scheduled job repeat the run `cut`, which a new version has just stopped. The scheduled runs
    /// that waited for it go on waiting, since nobody would start them again if they were skipped.
    pub(crate) fn cut_run_short(&mut self, id: JobId, cut: Option<u32>) {
        let cut = cut.filter(|_| self.records_occasions());
        let job = self.job_mut(id);
        job.run_cut_short = true;
        let (name, Some(next)) = (job.name().clone(), job.restarted_run()) else { return };
        let mut is_the_same_work = false;
        if let Some(run) = cut.and_then(|cut| self.run_mut(id, cut)) {
            run.repeated_as = Some(next);
            // The values that a client gave its run are gone with the old version.
            is_the_same_work = run.scheduled.is_some() && !run.extra;
        }
        let cut = (name.clone(), cut.unwrap_or(next - 1));
        for (follower, run) in Vec::from_iter(self.followers_of(&name)) {
            if self.jobs[&follower].schedule().is_some()
                && let Some(waiting) = self.run_mut(follower, run)
                && (is_the_same_work || !waiting.extra)
                && let Some(awaited) = waiting.awaits.iter_mut().find(|it| **it == cut)
            {
                awaited.1 = next;
                waiting.follows.entry(name.clone()).and_modify(|it| *it = next);
            }
        }
    }

    /// Whether the entry that is being applied made the job's present version.
    pub(crate) fn is_just_declared(&self, job: &Job) -> bool {
        job.declared_index == self.version.index
    }

    /// Lists the repeat that the job owes, before an extra run can take its id or change its version.
    pub(crate) fn open_repeat(&mut self, id: JobId) {
        if self.jobs[&id].cut_run().is_some() {
            self.start_run(id, Occasion::Repeat, &Default::default());
        }
    }

    /// Lets that repeat go on, once no task of an earlier run is left.
    pub(crate) fn release_repeat(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        if job.schedule().is_some()
            && let Some(repeat) = job.runs.iter().find(|it| it.awaits_cut_tasks && it.is_open())
            && self.tasks_of(job).all(|(task, _)| task.run > repeat.id)
            && let Some(repeat) = self.run_mut(id, repeat.id)
        {
            repeat.awaits_cut_tasks = false;
            self.review_waits(id);
        }
    }

    /// Keeps the job's next run from passing for the repeat of one that was cut short.
    pub(super) fn cancel_repeat(&mut self, id: JobId) {
        let runs = &self.jobs[&id].runs;
        let last = runs.last().map(|run| run.id);
        let cut = runs.iter().find(|run| run.repeated_as > last).map(|run| run.id);
        if let Some(run) = cut.and_then(|cut| self.run_mut(id, cut)) {
            run.repeated_as = None;
        }
    }
}
