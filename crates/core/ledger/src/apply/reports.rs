//! What hosts report: the phases and ends of tasks, and notices.

use tailbound_model::{HostName, JobId, Shape, TaskState};
use tailbound_wire::{Ending, Harm, Notice, NoticeKind, Phase, Report, TaskStatus};

use crate::{
    Afterwards, Event, EventKind, HostId, Intent, KnownHarm, Ledger, Refusal, Task, TaskRef,
};

/// Services remembered for each harmful job. The one seen longest ago makes way.
const MAX_HARMS: usize = 64;

impl Ledger {
    pub(crate) fn report(&mut self, report: &Report) -> Result<(), Refusal> {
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
            let evidence = self.with_mentions(id, &notice.evidence);
            self.notice(&report.host, &Notice { evidence, ..notice.clone() });
        }
        report.seals.iter().for_each(|seal| self.take_seal(id, seal));
        report.cpu_times.iter().for_each(|time| self.count_cpu_time(id, time));
        for status in &report.tasks {
            let mut status = status.clone();
            if let Phase::Declined { reason } | Phase::Ended(Ending::Evicted(reason)) =
                &mut status.phase
            {
                *reason = self.with_mentions(id, reason);
            }
            self.status(id, &status);
        }
        if let Some(strays) = report.strays.filter(|it| it.under.index >= self.host(id).roll_call) {
            self.host_mut(id).strays = Some(strays);
            if strays.count == 0 {
                self.host_mut(id).written_off.clear();
            }
        }
        Ok(())
    }

    pub(super) fn status(&mut self, host: HostId, status: &TaskStatus) {
        let Some(task) = self.host(host).tasks.get(&status.task).cloned() else {
            return self.standby_status(host, status);
        };
        let (phase, restarts) = match (&status.phase, &task.phase) {
            // It only takes back that the task runs. The restart is counted with the next phase.
            (Phase::Starting, Some(Phase::Running { .. })) => (&status.phase, task.restarts),
            (Phase::Starting, _) => return,
            (phase, _) => (phase, status.restarts),
        };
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
            Phase::Ended(ending) => {
                self.pass_room_on(&task, ending);
                return self.end(&task, ending);
            }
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
            Phase::Backoff { .. } | Phase::Running { .. } | Phase::Starting => {}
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

    pub(super) fn end(&mut self, task: &Task, ending: &Ending) {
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
            self.follow_up(task, state, reason);
        }
        self.finish_task(task.reference(), state, reason);
    }

    /// Counts a best-effort task's result towards its run, or queues another attempt.
    fn follow_up(&mut self, task: &Task, state: TaskState, reason: Option<&str>) {
        let bound_for = match task.intent {
            Intent::Stop(Afterwards::Requeue(host)) => host,
            _ => None,
        };
        let job = &self.jobs[&task.job];
        let own_retries = job.run_numbered(task.run).map(|run| run.retries);
        match (&job.spec().shape, state) {
            (Shape::Batch { .. }, TaskState::Succeeded) => {
                self.count_in_run(task, state, reason);
                self.job_mut(task.job).succeeded += 1;
            }
            (Shape::Batch { retries, .. }, TaskState::Failed)
                if task.failures >= own_retries.unwrap_or(*retries) =>
            {
                self.count_in_run(task, state, reason);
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
            NoticeKind::Holdings(held) => return self.take_holdings(self.host_ids[host], held),
            NoticeKind::SourceRead(read) => return self.take_source(self.host_ids[host], read),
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
            let culprit = match subject {
                Some(job) => format!("best-effort job {}: ", self.mention(&job)),
                None if is_cut => self.name_bystanders(self.host_ids[host]),
                None => String::new(),
            };
            let event = Event::new(EventKind::Protected).host(host).job(&service);
            let reason = format!("{culprit}{}", notice.evidence);
            self.record(event.clone().because(&*reason));
            if let Some(dependent) = dependent {
                let reason = format!("it waits for {}; {reason}", self.mention(&service));
                self.record(event.job(&dependent).because(&*reason));
            }
        }
    }

    /// A host can acquit only its own best-effort work, and knows nothing of dependencies.
    fn in_context(&self, notice: &Notice) -> String {
        let acquits = notice.job.filter(|_| notice.kind == NoticeKind::NotBatch);
        let others = acquits.and_then(|id| self.job(id)).map(|job| self.dependencies(job));
        let names: Vec<_> = others.iter().flatten().map(|job| self.mention(job.name())).collect();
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
