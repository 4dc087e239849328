//! Puts a job's present state and measurements into words.

use std::collections::BTreeSet;

use tailbound_api::{Finding, RolloutState, TaskCounts};
use tailbound_ledger::{Host, Job, Task};
use tailbound_model::{Class, HostName, MAX_MEASUREMENT_AGE, TaskState, counted, grouped};
use tailbound_planner::Survey;
use tailbound_wire::{Digest, Resident, Tail, Throttle};

use crate::views;

/// About a screenful.
const MAX_FINDINGS: usize = 20;

/// How the job stands, in a sentence.
pub fn summary(survey: &Survey, job: &Job) -> String {
    let (name, assessment) = (job.name(), survey.assess(job));
    let standing = views::job_summary(survey, job);
    let TaskCounts { queued, running, succeeded, failed, .. } = standing.counts;
    let progress = match assessment.state {
        Some(state) => return format!("{name}'s promise is {state}: {}", assessment.reason),
        None if job.stopped => return format!("{name} was stopped"),
        None if standing.batch => format!(
            "{name} has {} running, {} queued, {} succeeded and {} failed",
            counted(running, "task"),
            grouped(queued),
            grouped(succeeded),
            grouped(failed)
        ),
        None => format!(
            "{name} has {} of {} ready",
            grouped(standing.ready.into()),
            counted(standing.wanted, "replica")
        ),
    };
    let hosts: BTreeSet<_> = job.live.values().collect();
    let digests = hosts.into_iter().filter_map(|host| survey.digest(survey.ledger.host(*host)));
    match digests.filter(|digest| allowed_share(digest, job).is_some()).count() {
        0 => progress,
        hosts => format!("{progress}; it is throttled on {}", counted(hosts, "host")),
    }
}

/// What is true of the job as a whole, and then of its tasks on each host.
pub fn of(survey: &Survey, job: &Job, only: Option<&HostName>) -> Vec<Finding> {
    let in_full = only.is_some() || job.live.len() <= MAX_FINDINGS / 2;
    let mut said = BTreeSet::new();
    let tasks = survey.ledger.tasks_of(job);
    let tasks = tasks.filter(|(_, host)| only.is_none_or(|only| only == host.name()));
    let by_task = tasks.filter_map(|(task, host)| {
        let message = of_task(survey, job, task, host, in_full)?;
        let is_new = said.insert((host.id, message.clone()));
        is_new.then(|| Finding { host: Some(host.name().clone()), message })
    });
    let general = of_job(survey, job).map(|message| Finding { host: None, message });
    general.chain(by_task).take(MAX_FINDINGS).collect()
}

fn of_job(survey: &Survey, job: &Job) -> impl Iterator<Item = String> {
    let (declared, learned) = (job.spec(), &job.current);
    let sized = (declared.cpu, declared.shape.count()) != (learned.cpu, learned.replicas);
    let rollout = views::rollout(job);
    let general = [
        survey.explain_queue(job),
        job.run.failures().first().map(|first| {
            let (indexes, host) = (job.run.failed_ranges(), survey.ledger.host(first.host).name());
            let reason = first.reason.as_deref().map_or("", String::as_str);
            format!(
                "these indexes failed: {indexes:.200}; index {} on {host}: {reason}",
                first.index
            )
        }),
        job.blocked
            .as_ref()
            .map(|reason| format!("it cannot have the room that it needs: {reason}")),
        rollout
            .reason
            .filter(|_| rollout.state == RolloutState::Failed)
            .map(|reason| format!("the rollout of version {} failed: {reason}", rollout.version)),
        sized.then(|| {
            format!(
                "measurements size it at {} of {}; it declares {} of {}",
                counted(learned.replicas, "replica"),
                learned.cpu,
                counted(declared.shape.count(), "replica"),
                declared.cpu
            )
        }),
    ];
    let harms = job.harms.iter().filter_map(|(victim, harm)| {
        Some(format!(
            "it was shown to hurt {} through the {}, and was then held to {} of its use",
            survey.ledger.job(*victim)?.name(),
            harm.resource,
            percent(harm.kept)
        ))
    });
    general.into_iter().flatten().chain(harms)
}

/// What is wrong with a task; with `in_full`, also how a healthy one measures.
fn of_task(survey: &Survey, job: &Job, task: &Task, host: &Host, in_full: bool) -> Option<String> {
    let id = task.id;
    if let Some(trouble) = task.trouble() {
        let runs = task.state(host) == TaskState::Running;
        let state = if runs { "runs, but" } else { "is not running:" };
        return Some(format!("task {id} {state} {trouble}"));
    }
    let (age, digest) = survey.age(host).zip(survey.digest(host))?;
    if age > MAX_MEASUREMENT_AGE {
        return Some(format!("the host's measurements are {:.1} s old", age.as_secs_f64()));
    }
    if task.class == Class::BestEffort {
        return throttle(survey, job, digest);
    }
    let resident = digest.residents.iter().find(|resident| resident.task == id)?;
    match resident.tail {
        Tail::Unmeasured => Some(format!("task {id} is busy, yet its spans are missing or late")),
        Tail::Idle => in_full.then(|| format!("task {id} gets no requests")),
        Tail::Measured { recent, worst } => (in_full || recent > 1.0).then(|| {
            let spike = (worst > recent)
                .then(|| format!(" ({} in its worst recent window)", percent(worst)));
            let response = (recent > 1.0).then(|| format!("; {}", response(host, digest)));
            let stalled = resident.recurring.is_some_and(|misses| misses.stalled);
            let until = if stalled { " before its replies stall" } else { "" };
            format!(
                "task {id} has its tail at {} of its target{}{until}, \
                 at {} requests a second on {} of the {} reserved{}",
                percent(recent),
                spike.unwrap_or_default(),
                grouped(resident.requests.into()),
                resident.cpu.cores(),
                task.size.cpu,
                response.unwrap_or_default()
            )
        }),
    }
}

/// What a host is doing about a service that is over its target.
fn response(host: &Host, digest: &Digest) -> &'static str {
    match digest.throttle {
        _ if host.tasks.values().all(|task| task.class.is_committed()) => {
            "no best-effort work runs here, so no throttle can help"
        }
        Throttle::Floor => "all best-effort work here is throttled",
        Throttle::Selective => "some best-effort work here is throttled",
        Throttle::None => "best-effort work here is not throttled yet",
    }
}

/// The share of its use that a host allows a job, if that is less than all.
fn allowed_share(digest: &Digest, job: &Job) -> Option<f32> {
    let held = digest.batch.iter().find(|batch| batch.job == job.id && batch.allowed < 1.0)?;
    Some(held.allowed)
}

/// How far a best-effort job is held back on one host, and beside which service.
fn throttle(survey: &Survey, job: &Job, digest: &Digest) -> Option<String> {
    let cut = match allowed_share(digest, job)? {
        0.0 => "frozen".to_owned(),
        share => format!("held to {} of its use", percent(share)),
    };
    let is_floor = digest.throttle == Throttle::Floor;
    let cause = match is_floor {
        true => "since a service on the host was over its target",
        false => "to keep a service's slack",
    };
    // The floor answers the worst tail, and a cap the service that the job was shown to hurt.
    let rank = |(resident, tail): &(&Resident, f32)| {
        (!is_floor && job.harms.contains_key(&resident.job), (tail * 1000.0) as u32)
    };
    let tails = digest.residents.iter().filter_map(|resident| match resident.tail {
        Tail::Measured { recent, .. } => Some((resident, recent)),
        Tail::Idle | Tail::Unmeasured => None,
    });
    let evidence = tails.max_by_key(rank).and_then(|(resident, tail)| {
        let service = survey.ledger.job(resident.job)?.name();
        Some(format!("; the tail of {service} is now at {} of its target", percent(tail)))
    });
    Some(format!("{cut}, {cause}{}", evidence.unwrap_or_default()))
}

/// A share that is small but not nothing keeps a decimal.
fn percent(share: f32) -> String {
    format!("{:.*}%", usize::from(share > 0.0 && share < 0.01), share * 100.0)
}
