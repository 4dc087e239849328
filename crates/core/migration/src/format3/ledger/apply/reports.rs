use crate::format3::model::{HostName, JobId, Shape, TaskState};
use crate::format3::wire::{Ending, Harm, Notice, NoticeKind, Phase, Report, TaskStatus};

use crate::format3::ledger::{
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
            if let NoticeKind::LoadTested(result) = &notice.kind {
                self.tested(id, result);
            }
            self.notice(&report.host, notice);
        }
        for status in &report.tasks {
            self.status(id, status);
        }
        Ok(())
    }

    fn status(&mut self, host: HostId, status: &TaskStatus) {
        let Some(task) = self.host(host).tasks.get(&status.task).cloned() else { return };
        self.note_reporter(&task);
        let (phase, restarts) = (&status.phase, status.restarts);
        let unchanged = task.phase.as_ref() == Some(phase) && task.restarts == restarts;
        if unchanged || matches!(task.intent, Intent::Wait(_)) {
            return;
        }
        // A crash loop is logged at its 1st, 2nd, 4th... restart, so that it cannot flush the events.
        let noteworthy = restarts == 0 || restarts.is_power_of_two();
        let was_declined = matches!(task.phase, Some(Phase::Declined { .. }));
        if matches!(phase, Phase::Running { .. }) {
            self.note_volumes_used(&task);
        }
        match phase {
            Phase::Ended(ending) => return self.end(&task, ending),
            Phase::Backoff { reason } if noteworthy => {
                self.record(self.task_event(EventKind::TaskFailed, &task).because(&**reason));
            }
            Phase::Declined { .. } if was_declined => return,
            Phase::Declined { reason } => {
                self.record(self.task_event(EventKind::Declined, &task).because(&**reason));
            }
            Phase::Running { trouble: Some(trouble), .. } if task.trouble() != Some(trouble) => {
                self.record(self.task_event(EventKind::Unhealthy, &task).because(&**trouble));
            }
            Phase::Backoff { .. } | Phase::Running { .. } => {}
        }
        self.note_phase(&task, phase, restarts);
        // News of trouble alone must not put off a rollout's deadline.
        let state = |phase: &Phase| match phase {
            Phase::Running { pid, ready, .. } => Some((*pid, *ready)),
            _ => None,
        };
        let before = task.phase.as_ref().and_then(state).filter(|_| task.restarts == restarts);
        let is_same = before.is_some() && before == state(phase);
        let since = if is_same {
            (task.since, task.since_wall)
        } else {
            (self.stamp.steady, Some(self.stamp.wall))
        };
        self.edit_task(TaskRef { host, task: task.id }, |task| {
            (task.phase, task.restarts) = (Some(phase.clone()), restarts);
            (task.since, task.since_wall) = since;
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
        self.note_volumes_released(task);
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
                self.job_mut(task.job).note_failed(task.index);
            }
            (_, TaskState::Failed) => self.requeue(task, task.failures + 1, None),
            _ => self.requeue(task, task.failures, bound_for),
        }
    }

    fn notice(&mut self, host: &HostName, notice: &Notice) {
        let (kind, victim) = match &notice.kind {
            NoticeKind::Throttled(service) => (EventKind::Throttled, *service),
            NoticeKind::Volumes(found) => return self.take_inventory(self.host_ids[host], found),
            NoticeKind::Holdings(held) => return self.take_holdings(self.host_ids[host], held),
            NoticeKind::Counted(it) => return self.take_count(self.host_ids[host], Some(it)),
            NoticeKind::Restored => (EventKind::Restored, None),
            NoticeKind::NotBatch => (EventKind::NotBatch, None),
            NoticeKind::BadSpans => (EventKind::BadSpans, None),
            NoticeKind::Shaping => (EventKind::Shaping, None),
            NoticeKind::LoadTested(_) => (EventKind::LoadTested, None),
            NoticeKind::Harm(harm) => {
                self.learn(harm);
                (EventKind::Harm, Some(harm.victim))
            }
        };
        let name_of = |job: Option<JobId>| Some(self.job(job?)?.name().clone());
        let subject = name_of(notice.job.filter(|job| Some(*job) != victim));
        let reliance = victim.and_then(|id| self.job(id)?.reliance());
        let (service, dependent) = (name_of(victim), name_of(reliance.map(|it| it.dependent)));
        let event = Event::new(kind).host(host).because(&*self.in_context(notice));
        // A host learns that best-effort work is not to blame by freezing all of it.
        let is_cut = matches!(kind, EventKind::Throttled | EventKind::Restored);
        if kind == EventKind::NotBatch || is_cut && notice.job.is_none_or(|job| Some(job) == victim)
        {
            self.note_bystanders(self.host_ids[host]);
        }
        self.record(Event { job: subject.clone(), ..event });
        // The service gets an event of its own, so that its owner's `why` tells of the cut too.
        if let Some(service) = service {
            let culprit = subject.map(|job| format!("best-effort job {job}: ")).unwrap_or_default();
            let event = Event::new(EventKind::Protected).host(host).job(&service);
            let reason = format!("{culprit}{}", notice.evidence);
            self.record(event.clone().because(&*reason));
            if let Some(dependent) = dependent {
                let reason = format!("it waits for {service}; {reason}");
                self.record(event.job(&dependent).because(&*reason));
            }
        }
    }
    fn in_context(&self, notice: &Notice) -> String {
        let acquits = notice.job.filter(|_| notice.kind == NoticeKind::NotBatch);
        let others = acquits.and_then(|id| self.job(id)).map(|job| self.dependencies(job));
        let names: Vec<_> = others.iter().flatten().map(|job| job.name().as_str()).collect();
        match names.as_slice() {
            [] => notice.evidence.clone(),
            names => format!(
                "{}; that goes for this host only, and it also waits for {}",
                notice.evidence,
                names.join(", ")
            ),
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
    }
}
