//! What hosts report: the phases and ends of tasks, and notices.

use crate::format1::model::{HostName, JobId, Shape, TaskState};
use crate::format1::wire::{Ending, Harm, Notice, NoticeKind, Phase, Report, TaskStatus};

use crate::format1::{
    Afterwards, Event, EventKind, HostId, Intent, KnownHarm, Ledger, Refusal, Task, TaskRef,
};
const MAX_HARMS: usize = 64;

impl Ledger {
    pub(super) fn report(&mut self, report: &Report) -> Result<(), Refusal> {
        let host = self.host_named(report.host.as_str());
        let host = host.filter(|host| host.hello.incarnation == report.incarnation);
        let (id, applied) =
            host.map(|host| (host.id, host.report_sequence)).ok_or(Refusal::Fenced)?;
        if report.sequence <= applied {
            return Ok(());
        }
        self.host_mut(id).report_sequence = report.sequence;
        for (_, notice) in report.notices.iter().filter(|(first, _)| *first > applied) {
            self.notice(&report.host, notice);
        }
        for status in &report.tasks {
            self.status(id, status);
        }
        Ok(())
    }

    fn status(&mut self, host: HostId, status: &TaskStatus) {
        let Some(task) = self.host(host).tasks.get(&status.task).cloned() else { return };
        let (phase, restarts) = (&status.phase, status.restarts);
        let unchanged = task.phase.as_ref() == Some(phase) && task.restarts == restarts;
        if unchanged || matches!(task.intent, Intent::Wait(_)) {
            return;
        }
        // A crash loop is logged at its 1st, 2nd, 4th... restart, so that it cannot flush the events.
        let noteworthy = restarts == 0 || restarts.is_power_of_two();
        let was_declined = matches!(task.phase, Some(Phase::Declined { .. }));
        match phase {
            Phase::Ended(ending) => return self.end(&task, ending),
            Phase::Backoff { reason } if noteworthy => {
                self.record(self.task_event(EventKind::TaskFailed, &task).because(&**reason));
            }
            Phase::Declined { .. } if was_declined => return,
            Phase::Declined { reason } => {
                self.record(self.task_event(EventKind::Declined, &task).because(&**reason));
            }
            Phase::Backoff { .. } | Phase::Running { .. } => {}
        }
        let now = self.stamp.steady;
        self.edit_task(TaskRef { host, task: task.id }, |task| {
            (task.phase, task.restarts, task.since) = (Some(phase.clone()), restarts, now);
        });
    }

    fn end(&mut self, task: &Task, ending: &Ending) {
        let (state, reason) = match ending {
            Ending::Succeeded => (TaskState::Succeeded, None),
            Ending::Failed(reason) if !task.is_stopping() => (TaskState::Failed, Some(&**reason)),
            Ending::Failed(_) | Ending::Stopped => (TaskState::Stopped, None),
            Ending::Evicted(reason) => (TaskState::Stopped, Some(&**reason)),
        };
        if reason.is_some() {
            let failed = state == TaskState::Failed;
            let kind = if failed { EventKind::TaskFailed } else { EventKind::Evicted };
            self.record(self.task_event(kind, task).because(reason));
        }
        if !task.class.is_committed() && task.intent != Intent::Stop(Afterwards::Nothing) {
            self.follow_up(task, state);
        }
        self.finish_task(task.reference(), state, reason);
    }

    fn follow_up(&mut self, task: &Task, state: TaskState) {
        let bound_for = match task.intent {
            Intent::Stop(Afterwards::Requeue(host)) => host,
            _ => None,
        };
        match (&self.jobs[&task.job].spec().shape, state) {
            (Shape::Batch { .. }, TaskState::Succeeded) => self.job_mut(task.job).succeeded += 1,
            (Shape::Batch { retries, .. }, TaskState::Failed) if task.failures >= *retries => {
                self.job_mut(task.job).failed += 1;
            }
            (_, TaskState::Failed) => self.requeue(task, task.failures + 1, None),
            _ => self.requeue(task, task.failures, bound_for),
        }
    }

    fn notice(&mut self, host: &HostName, notice: &Notice) {
        let (kind, service) = match &notice.kind {
            NoticeKind::Throttled(service) => (EventKind::Throttled, *service),
            NoticeKind::Restored => (EventKind::Restored, None),
            NoticeKind::NotBatch => (EventKind::NotBatch, None),
            NoticeKind::BadSpans => (EventKind::BadSpans, None),
            NoticeKind::Harm(harm) => {
                self.learn(harm);
                (EventKind::Harm, Some(harm.victim))
            }
        };
        let name_of = |job: Option<JobId>| Some(self.job(job?)?.name().clone());
        let subject = name_of(notice.job.filter(|job| Some(*job) != service));
        let service = name_of(service);
        let event = Event::new(kind).host(host).because(&*notice.evidence);
        self.record(Event { job: subject.clone(), ..event });
        // The service gets an event of its own, so that its owner's `why` tells of the cut too.
        if let Some(service) = service {
            let culprit = subject.map(|job| format!("best-effort job {job}: ")).unwrap_or_default();
            let event = Event::new(EventKind::Protected).host(host).job(&service);
            self.record(event.because(&*format!("{culprit}{}", notice.evidence)));
        }
    }

    fn learn(&mut self, harm: &Harm) {
        if self.job(harm.culprit).is_none() || self.job(harm.victim).is_none() {
            return;
        }
        let kept = if harm.kept.is_nan() { 0.0 } else { harm.kept.clamp(0.0, 1.0) };
        let known = KnownHarm { resource: harm.resource, kept, seen: self.stamp.steady };
        let harms = &mut self.job_mut(harm.culprit).harms;
        harms.insert(harm.victim, known);
        if harms.len() > MAX_HARMS
            && let Some((&oldest, _)) = harms.iter().min_by_key(|(_, harm)| harm.seen)
        {
            harms.remove(&oldest);
        }
        let sensitive_to = &mut self.job_mut(harm.victim).sensitive_to;
        if !sensitive_to.contains(&harm.resource) {
            sensitive_to.push(harm.resource);
        }
    }
}
