//! The ledger's contents as API bodies.

use std::{collections::BTreeMap, time::Duration};

use tailbound_api as api;
use tailbound_ledger::{
    Event, EventKind, Host, Job, JobState, Ledger, Listed, Placement, Standing, Task, TaskCounts,
};
use tailbound_model::{Class, JobId, JobKey, MAX_MEASUREMENT_AGE, TaskState};
use tailbound_planner::{Assessment, Survey};
use tailbound_wire::{Digest, Phase, Resident, Tail, Throttle};

use crate::{figures::Hearsay, routes::versions};

pub fn millis(duration: Duration) -> f64 {
    duration.as_nanos() as f64 / 1e6
}

/// The services that are not stopped.
pub fn services(ledger: &Ledger) -> impl Iterator<Item = &Job> {
    ledger.tended_from(JobId(0)).filter(|job| !job.spec().shape.is_batch())
}

pub fn run(ledger: &Ledger, run: &tailbound_ledger::BatchRun) -> api::Run {
    let tailbound_ledger::BatchRun { id, version, state, tasks, succeeded, failed, .. } = *run;
    let reason = run.reason.as_deref().map(Into::into).or_else(|| ledger.explain_wait(run));
    api::Run {
        id,
        version: version.into(),
        state,
        tasks,
        succeeded,
        failed,
        reason,
        overlaps: run.overlaps,
    }
}

pub fn earlier_run(run: &tailbound_ledger::PastRun) -> api::EarlierRun {
    let tailbound_ledger::PastRun { from, until, succeeded, failed } = *run;
    api::EarlierRun { from, until, succeeded, failed }
}

pub fn event(event: Event) -> api::Event {
    // One team's deploy may evict another's task. The audit log has that token.
    let is_foreign = |token: &&str| {
        let is_other = |job: &JobKey| job.team() != JobKey::team_of(token);
        event.kind == EventKind::Evicted && event.job.as_ref().is_some_and(is_other)
    };
    let token = event.by.as_deref().filter(|token| !is_foreign(token));
    let token = token.and_then(|token| token.rsplit('/').next()).map(Into::into);
    api::Event {
        sequence: event.sequence,
        index: event.index,
        time: event.time.seconds(),
        kind: event.kind.name().into(),
        job: event.job,
        task: event.task,
        host: event.host,
        cpu: event.amount.map(|amount| amount.cpu.cores()),
        memory: event.amount.map(|amount| amount.memory.0),
        reason: event.reason.as_deref().map(Into::into),
        token,
    }
}

/// Says so if a search of the events `from` one on has had to skip any.
pub fn skipped_events(ledger: &Ledger, from: u64) -> Option<String> {
    let skipped = ledger.unreadable_events().filter(|[_, last]| from <= *last);
    let runs = Vec::from_iter(skipped.map(|[first, last]| format!("{first} to {last}")));
    (!runs.is_empty())
        .then(|| format!("events {} cannot be read, and are left out", runs.join(", ")))
}

pub fn counts(counts: TaskCounts) -> api::TaskCounts {
    let TaskCounts { queued, placed, running, succeeded, failed } = counts;
    api::TaskCounts { queued, placed, running, succeeded, failed }
}

pub fn placement(placement: Placement) -> api::Placement {
    let Placement { task, host, measurement_age_ms } = placement;
    api::Placement { task, host, measurement_age_ms: Some(measurement_age_ms.into()) }
}

pub fn job_summary<'a>(survey: &Survey<'a>, job: &'a Job) -> api::JobSummary {
    assessed_summary(survey, job, &survey.assess(job))
}

pub fn assessed_summary(survey: &Survey, job: &Job, assessment: &Assessment) -> api::JobSummary {
    let mut counts = api::TaskCounts {
        queued: job.unplaced(),
        succeeded: job.succeeded,
        failed: job.failed,
        ..Default::default()
    };
    let (mut ready, mut unheard_tasks) = (0, 0);
    for (task, host) in survey.ledger.tasks_of(job) {
        ready += u32::from(survey.ledger.is_serving(task));
        unheard_tasks += u32::from(fresh_digest(survey, host).is_none());
        counts.placed += u64::from(task.state(host) == TaskState::Placed);
        counts.running += u64::from(task.state(host) == TaskState::Running);
    }
    let hearsay = (job.class() == Class::BestEffort).then(|| Hearsay::about(survey, job));
    api::JobSummary {
        name: job.name().clone(),
        version: if job.has_started() { job.current.version } else { job.latest_version() }.into(),
        class: job.class(),
        batch: job.spec().shape.is_batch(),
        state: match job.state() {
            JobState::Queued => api::JobState::Pending,
            JobState::Deploying => api::JobState::Deploying,
            JobState::Running => api::JobState::Running,
            JobState::Scheduled => api::JobState::Scheduled,
            JobState::Succeeded => api::JobState::Succeeded,
            JobState::Failed => api::JobState::Failed,
            JobState::Stopping => api::JobState::Stopping,
            JobState::Stopped => api::JobState::Stopped,
        },
        promise: job.spec().template.promise.as_ref().map(ToString::to_string),
        promise_state: assessment.state,
        over_target: assessment.over_target,
        wanted: job.current.replicas,
        ready,
        counts,
        total_tasks: job.spec().shape.is_batch().then(|| job.counted_tasks()),
        throttled: hearsay.and_then(|hearsay| hearsay.throttled(survey.ledger).pop()),
        unheard_tasks,
        next_run: survey.next_run(job).filter(|_| !job.stopped).map(|at| at.seconds()),
        marks: marks(survey, job),
    }
}

fn marks(survey: &Survey, job: &Job) -> Vec<api::Mark> {
    let unstarted = versions::unstarted(survey.ledger, job);
    if job.stopped || job.spec().shape.is_batch() {
        return Vec::from_iter(unstarted);
    }
    let api::Rollout { version, state, reason, canary, unproved } = versions::rollout(survey, job);
    let label = match state {
        api::RolloutState::Failed => Some("rollout failed"),
        api::RolloutState::Paused => Some("canary paused"),
        _ => canary.map(|_| "canary"),
    };
    let of_version = [label.zip(reason), Some("unproved").zip(unproved)].into_iter().flatten();
    let of_version = of_version.map(|(label, text)| (label, format!("version {version}: {text}")));
    let held = survey.ledger.tasks_of(job).find_map(|(task, host)| match &task.phase {
        Some(Phase::Backoff { reason } | Phase::Declined { reason }) => {
            Some(("not running", format!("task {} on {}: {reason}", task.id, host.name())))
        }
        _ => None,
    });
    let mark = |(label, reason): (&str, _)| api::Mark { label: label.into(), reason };
    of_version.chain(held).map(mark).chain(unstarted).collect()
}

pub fn task(ledger: &Ledger, job: &Job, listed: Listed) -> api::Task {
    let plain = |index, state| api::Task {
        id: listed.id(),
        index,
        version: None,
        outdated: false,
        earlier_run: job.run.first_task.is_some_and(|first| listed.id() < first),
        host: None,
        state,
        ready: false,
        address: None,
        ports: BTreeMap::new(),
        pid: None,
        cpu: job.size().cpu.cores(),
        memory: job.size().memory.0,
        restarts: 0,
        reason: None,
    };
    match &listed {
        Listed::Queued(task) => plain(task.index, TaskState::Queued),
        Listed::Finished(task) => api::Task {
            host: Some(ledger.host(task.host).name().clone()),
            reason: task.reason.as_deref().cloned(),
            ..plain(task.index, task.state)
        },
        Listed::Live(task) => {
            let host = ledger.host(task.host);
            let (address, ports) = endpoint(task, host).map(|at| (at.address, at.ports)).unzip();
            api::Task {
                version: Some(job.version_of(task).into()),
                outdated: task.revision != job.current.revision,
                host: Some(host.name().clone()),
                ready: task.is_ready(host),
                address,
                ports: ports.unwrap_or_default(),
                pid: if let Some(Phase::Running { pid, .. }) = task.phase { pid } else { None },
                cpu: task.size.cpu.cores(),
                memory: task.size.memory.0,
                restarts: task.restarts,
                reason: task.trouble().map(Into::into),
                ..plain(task.index, task.state(host))
            }
        }
    }
}

fn endpoint(task: &Task, host: &Host) -> Option<api::Endpoint> {
    let Some(Phase::Running { port, ports, .. }) = &task.phase else { return None };
    let address = address(&host.hello.address, *port);
    Some(api::Endpoint { task: task.id, host: host.name().clone(), address, ports: ports.clone() })
}

/// `host:port`, with an IPv6 address in brackets.
pub fn address(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// The job's tasks that may get traffic.
pub fn endpoints<'a>(
    survey: &Survey<'a>,
    silences: &tailbound_planner::Silences,
    job: &'a Job,
) -> impl Iterator<Item = api::Endpoint> + use<'a> {
    survey.endpoints(job, silences).into_iter().filter_map(|(task, host)| endpoint(task, host))
}

/// The host's digest, unless it is too old to be shown as the present.
pub fn fresh_digest<'a>(survey: &Survey<'a>, host: &Host) -> Option<&'a Digest> {
    survey.digest(host).filter(|_| survey.age(host).is_some_and(|age| age <= MAX_MEASUREMENT_AGE))
}

/// As a share of its target.
pub fn tail(resident: &Resident) -> Option<f32> {
    match resident.tail {
        Tail::Measured { recent, .. } => Some(recent),
        Tail::Idle | Tail::Unmeasured => None,
    }
}

pub fn worst_tail(digest: &Digest) -> Option<f32> {
    digest.residents.iter().filter_map(tail).reduce(f32::max)
}

pub fn host_tasks(survey: &Survey, host: &Host) -> Vec<api::HostTask> {
    let digest = fresh_digest(survey, host);
    let view = |task: &Task| {
        let resident = digest.and_then(|it| it.residents.iter().find(|it| it.task == task.id));
        let batch = digest.and_then(|it| it.batch.iter().find(|it| it.job == task.job));
        let share = batch.map(|batch| batch.cpu.cores() / f64::from(batch.tasks.max(1.0)));
        Some(api::HostTask {
            id: task.id,
            job: survey.ledger.job(task.job)?.name().clone(),
            class: task.class,
            state: task.state(host),
            cpu: task.size.cpu.cores(),
            cpu_used: resident.map(|resident| resident.cpu.cores()).or(share),
            tail: resident.and_then(tail),
            allowed: batch.map(|batch| batch.allowed).filter(|allowed| *allowed < 1.0),
        })
    };
    let mut tasks: Vec<_> = host.tasks.values().filter_map(|task| view(task)).collect();
    tasks.sort_by_key(|task| task.id);
    tasks
}

pub fn host(survey: &Survey, host: &Host) -> api::Host {
    let digest = survey.digest(host);
    let age = survey.known_age(host);
    let usage = digest.map(|digest| api::Usage {
        committed_cpu: digest.committed_cpu.cores(),
        best_effort_cpu: digest.best_effort_cpu.cores(),
        other_cpu: digest.other_cpu.cores(),
        memory: digest.memory_used.0,
        worst_tail: worst_tail(digest),
    });
    api::Host {
        name: host.name().clone(),
        state: match (host.standing, host.draining) {
            (Standing::Lost | Standing::Forgotten, _) => api::HostState::Lost,
            (Standing::Present, false) => api::HostState::Ready,
            (Standing::Present, true) if survey.ledger.is_drained(host) => api::HostState::Drained,
            (Standing::Present, true) => api::HostState::Draining,
        },
        address: host.hello.address.clone(),
        labels: host.hello.labels.clone(),
        budget: host.budget.into(),
        shrunk_to: (!host.committed.fits(host.hello.capacity)).then(|| host.hello.capacity.into()),
        committed: host.committed.into(),
        tasks: host.tasks.len() as u32,
        measurement_age_ms: age.map(|age| millis(age).ceil() as u64),
        throttled: fresh_digest(survey, host)
            .is_some_and(|digest| digest.throttle != Throttle::None),
        blocked: digest.is_some_and(|digest| digest.blocked),
        usage,
        missing_controls: host.hello.missing_controls.clone(),
        drain_blockers: Vec::new(),
        health: host.health.as_ref().and_then(|it| it.sickness.as_ref()).map(|it| {
            api::HostHealth {
                sick: !it.on_probation,
                reason: it.reason.clone(),
                seconds: survey.ledger.stamp().steady.since(it.since).as_secs(),
            }
        }),
    }
}
