//! Puts a job's present state and measurements into words.

use std::collections::BTreeSet;

use tailbound_api::{Finding, RolloutState, TaskCounts};
use tailbound_hierarchy::Excerpt;
use tailbound_ledger::{Host, Job, Task};
use tailbound_model::{Class, HostName, Millicores, Resource, TaskState, counted, grouped};
use tailbound_planner::Survey;
use tailbound_wire::{Digest, Ground, Resident, Restraint, Tail, Throttle, Work};

use crate::{
    figures::{self, Hearsay},
    views,
};

/// About a screenful.
const MAX_FINDINGS: usize = 20;
/// Waiting for less than this share of the CPU that a job gets, or of one core, is not worth a mention.
const NOTABLE_WAIT: f64 = 0.25;

/// How the job stands, in a sentence.
pub fn summary(survey: &Survey, job: &Job) -> String {
    let (name, assessment) = (job.name(), survey.assess(job));
    let standing = views::assessed_summary(survey, job, &assessment);
    let TaskCounts { queued, running, succeeded, failed, .. } = standing.counts;
    let progress = match assessment.state {
        Some(state) => {
            let cause = Hearsay::about(survey, job).cause_of_lateness(job);
            let cause = cause.map(|cause| format!("; {cause}")).unwrap_or_default();
            let state = state.to_string().replace('_', " ");
            return format!("{name}'s promise is {state}: {}{cause}", assessment.reason);
        }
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
    match standing.throttled {
        None => progress,
        Some(held) => format!("{progress}; it is throttled on {}", counted(held.hosts, "host")),
    }
}

/// What is true of the job as a whole, and then of its tasks on each host.
pub fn of(survey: &Survey, recent: &Excerpt, job: &Job, only: Option<&HostName>) -> Vec<Finding> {
    let in_full = only.is_some() || job.live.len() <= MAX_FINDINGS / 2;
    let measured = figures::measured(job, recent);
    let failing = measured.as_ref().is_some_and(|measured| measured.failed > measured.late);
    let mut said = BTreeSet::new();
    let tasks = survey.ledger.tasks_of(job);
    let tasks = tasks.filter(|(_, host)| only.is_none_or(|only| only == host.name()));
    let by_task = tasks.filter_map(|(task, host)| {
        let message = of_task(survey, job, task, host, (in_full, failing))?;
        let is_new = said.insert((host.id, message.clone()));
        is_new.then(|| Finding { host: Some(host.name().clone()), message })
    });
    let unknown = (job.class() == Class::Guaranteed && figures::is_unheard(job, recent))
        .then(|| "unknown, since the last 10 s were not all measured".to_owned());
    let measured =
        measured.map(|it| it.summary).or(unknown).map(|it| format!("its requests: {it}"));
    let notes = Hearsay::about(survey, job).with_losses(survey, job).notes(job).into_iter();
    let general =
        measured.into_iter().chain(notes.map(|note| format!("{}: {}", note.cause, note.cure)));
    let general = general.chain(of_job(survey, job)).map(|message| Finding { host: None, message });
    let mut all = general.chain(by_task);
    let mut findings: Vec<_> = all.by_ref().take(MAX_FINDINGS).collect();
    if let left @ 1.. = all.count() {
        let message = format!("and {} more; `why --host` tells of one host", grouped(left as u64));
        findings.push(Finding { host: None, message });
    }
    findings
}

fn of_job(survey: &Survey, job: &Job) -> impl Iterator<Item = String> {
    let (declared, learned) = (job.spec(), &job.current);
    let sized = (declared.cpu, declared.shape.count()) != (learned.cpu, learned.full_count())
        && !declared.template.every_host;
    let rollout = crate::routes::versions::rollout(survey, job);
    let general = [
        survey.explain_queue(job),
        survey.explain_forecast(job),
        job.run.failures().first().map(|first| {
            let (indexes, host) = (job.run.failed_ranges(), survey.ledger.host(first.host).name());
            let reason = first.reason.as_deref().map_or("", String::as_str);
            format!(
                "these indexes failed: {indexes:.200}; index {} on {host}: {reason}",
                first.index
            )
        }),
        job.blocked.as_ref().map(|reason| format!("it is blocked: {reason}")),
        rollout
            .reason
            .as_ref()
            .filter(|_| rollout.canary.is_some())
            .map(|reason| format!("version {} is not promoted yet: {reason}", rollout.version)),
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
            survey.ledger.mention(survey.ledger.job(*victim)?.name()),
            harm.resource,
            percent(harm.kept)
        ))
    });
    general.into_iter().flatten().chain(harms)
}

/// What is wrong with a task; with `in_full`, also how a healthy one measures. The job is
/// `failing` if more of its requests fail than are late.
fn of_task(
    survey: &Survey,
    job: &Job,
    task: &Task,
    host: &Host,
    (in_full, failing): (bool, bool),
) -> Option<String> {
    let id = task.id;
    if let Some(trouble) = task.trouble() {
        let runs = task.state(host) == TaskState::Running;
        let state = if runs { "runs, but" } else { "is not running:" };
        return Some(format!("task {id} {state} {trouble}"));
    }
    if let Some(silence) = survey.silence(host) {
        return Some(format!("the host {silence}, so its requests and throttles are unknown"));
    }
    let digest = survey.digest(host)?;
    if task.class == Class::BestEffort {
        return throttle(survey, job, digest).or_else(|| crowding(survey, job, digest));
    }
    let resident = digest.residents.iter().find(|resident| resident.task == id)?;
    let (recent, worst) = match resident.tail {
        Tail::Unmeasured => {
            return Some(format!("task {id} is busy, yet its requests are not measured"));
        }
        Tail::Idle => return in_full.then(|| format!("task {id} gets no requests")),
        Tail::Measured { recent, worst } => (recent, worst),
    };
    let Work { requests, failed, missed, .. } = resident.work.unwrap_or_default();
    let load = format!(
        "at {} requests a second on {} of the {} reserved",
        grouped(resident.requests.into()),
        resident.cpu.cores(),
        task.size.cpu
    );
    let others = outsiders(digest, Millicores(1000));
    let response = (recent > 1.0).then(|| format!("{others}; {}", response(host, digest)));
    let response = response.unwrap_or_default();
    // Failures put a host's figure for the tail over its target, however quick they are.
    if recent > 1.0 && failing {
        let share = (failed > 0)
            .then(|| format!(" ({} of its latest)", percent(failed as f32 / requests as f32)));
        let late = (missed > failed).then(|| {
            format!(" and is late with {}", percent((missed - failed) as f32 / requests as f32))
        });
        return Some(format!(
            "task {id} fails requests{}{}, {load}{response}",
            share.unwrap_or_default(),
            late.unwrap_or_default()
        ));
    }
    let spike = (worst > recent)
        .then(|| format!(" ({} or more in its worst recent window)", percent(worst)));
    let (tail, spike) = (percent(recent), spike.unwrap_or_default());
    (in_full || recent > 1.0)
        .then(|| format!("task {id} has its tail at {tail} of its target{spike}, {load}{response}"))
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

/// How far a best-effort job is held back on one host, and on what evidence.
fn throttle(survey: &Survey, job: &Job, digest: &Digest) -> Option<String> {
    let held = digest.batch.iter().find(|batch| batch.job == job.id && batch.allowed < 1.0)?;
    let cut = match held.allowed {
        0.0 => "frozen".to_owned(),
        share => format!("held to {} of its use, now {}", percent(share), held.cpu),
    };
    let name = |service| Some(survey.ledger.mention(survey.ledger.job(service)?.name()));
    let cause = match held.restraint.and_then(|it| Some((it, name(it.victim)?))) {
        Some((restraint, victim)) => ground(restraint, &victim),
        None if digest.throttle == Throttle::Floor => {
            "since a service on the host was over its target".into()
        }
        None => "to keep a service's slack".into(),
    };
    let protected =
        |it: &&Resident| held.restraint.is_none_or(|restraint| restraint.victim == it.job);
    let tails =
        digest.residents.iter().filter(protected).filter_map(|it| Some((it, views::tail(it)?)));
    let evidence = tails.max_by(|a, b| a.1.total_cmp(&b.1)).and_then(|(resident, tail)| {
        let service = name(resident.job)?;
        Some(match resident.work.is_some_and(|work| 2 * work.failed > work.missed) && tail > 1.0 {
            true => format!("; {service} is failing requests"),
            false => format!("; the tail of {service} is now at {} of its target", percent(tail)),
        })
    });
    Some(format!("{cut}, {cause}{}", evidence.unwrap_or_default()))
}

/// Says so if a job that is not throttled waits for a good part of the CPU that it wants.
fn crowding(survey: &Survey, job: &Job, digest: &Digest) -> Option<String> {
    let used = digest.batch.iter().find(|batch| batch.job == job.id)?;
    if used.waiting_cpu.cores() < NOTABLE_WAIT * used.cpu.cores().max(1.0) {
        // The waits of a job that gets next to nothing are not sampled, so it may be idle or starved.
        let others = outsiders(digest, Millicores(1000));
        let may_starve = !others.is_empty() && !is_notable(used.cpu, Millicores(1000));
        return may_starve.then(|| format!("it is not throttled, and uses {}{others}", used.cpu));
    }
    let others = digest.batch.iter().filter(|other| other.job != job.id);
    let rival = others
        .max_by_key(|other| other.cpu)
        .filter(|other| is_notable(other.cpu, used.waiting_cpu));
    let rival = rival.and_then(|other| {
        let (rival, cpu) = (survey.ledger.job(other.job)?, other.cpu);
        let priority = rival.spec().priority;
        Some(format!(
            ", and best-effort job {}, of priority {priority}, uses {cpu}",
            survey.job_name(rival.id)
        ))
    });
    Some(format!(
        "it is not throttled, but gets {} and waits for {} more; committed work uses {}{}{}",
        used.cpu,
        used.waiting_cpu,
        digest.committed_cpu,
        outsiders(digest, used.waiting_cpu),
        rival.unwrap_or_default()
    ))
}

/// Whether `used` explains a good part of the CPU that is `wanted`.
fn is_notable(used: Millicores, wanted: Millicores) -> bool {
    used.cores() >= NOTABLE_WAIT * wanted.cores().min(1.0)
}

/// A clause on the CPU that goes to no task, if that is notable.
fn outsiders(digest: &Digest, wanted: Millicores) -> String {
    let clause = || format!(", while programs outside Tailbound's tasks use {}", digest.other_cpu);
    is_notable(digest.other_cpu, wanted).then(clause).unwrap_or_default()
}

fn ground(restraint: Restraint, victim: &str) -> String {
    let Restraint { ground, resource, allowed, harmful_rate, confidence, .. } = restraint;
    let amount = |rate: f32| match resource {
        Resource::Cpu | Resource::Cache => format!("{rate:.2} cores"),
        Resource::Disk | Resource::Network => format!("{:.1} MB/s", rate / 1e6),
    };
    let whose = match ground {
        Ground::OwnUse => "its use",
        Ground::TotalUse => "all best-effort work's use",
        Ground::Experiment => return format!("for a moment, to see whether {victim} recovers"),
        Ground::Budget => return format!("since {victim} cannot afford more bad windows"),
        Ground::SharedLock => return format!("since it takes a lock that {victim} needs"),
    };
    format!(
        "since {whose} of the {resource} is {} likely to hurt {victim}, which would reach its target at about {}; it may use {}",
        percent(confidence),
        amount(harmful_rate),
        amount(allowed)
    )
}

/// A share that is small but not nothing keeps a decimal.
fn percent(share: f32) -> String {
    format!("{:.*}%", usize::from(share > 0.0 && share < 0.01), share * 100.0)
}
