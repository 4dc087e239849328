//! Waits for a rollout, a batch run or a drain, and shows its progress.

use std::{
    cell::RefCell,
    time::{Duration, Instant},
};

use tailbound_client::{
    Error,
    api::{Applied, Job, JobState, RolloutState, Task},
};
use tailbound_model::{JobRef, RunState, TaskState, grouped};

use super::{Reading, Session, early_deaths::Lives, runs, status::progress};
use crate::{
    failure::{Exit, Failure, Outcome, TIMEOUT},
    terminal::{DIM, GOOD, Text, note},
};

/// Polls slow down as the wait grows, since a large job is costly for a server to read.
const SHORTEST_POLL: Duration = Duration::from_millis(100);
const LONGEST_POLL: Duration = Duration::from_secs(2);
/// A large batch job changes at every poll, which must not fill a CI log.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Outlasts an election or a restart of the servers.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(60);
/// Enough to find one task's reason for not being ready.
const TASKS_READ: usize = 200;

/// The flags of a write that takes time to have its effect.
#[derive(clap::Args)]
pub struct Waiting {
    /// Wait until it is done, and exit with 4 if it fails
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long, such as 5m, and exit with 3
    #[arg(long, value_name = "TIME", requires = "wait", value_parser = tailbound_jobfile::parse_duration)]
    timeout: Option<Duration>,
}

impl Waiting {
    pub async fn then(self, wait: impl Future<Output = Outcome>) -> Outcome {
        if self.wait { within(self.timeout, wait).await } else { Ok(()) }
    }
}

#[derive(clap::Args)]
pub struct Wait {
    /// The job
    job: JobRef,
    /// Wait for this run of a batch job alone
    #[arg(long, value_name = "ID")]
    run: Option<u32>,
    /// Stop waiting after this long, such as 5m, and exit with 3
    #[arg(long, value_name = "TIME", value_parser = tailbound_jobfile::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    reading: Reading,
}

impl Wait {
    pub async fn run(self) -> Outcome {
        let session = self.reading.connect()?;
        let name = self.job.as_str();
        let first = session.client.job_head(name, 1).await?;
        let run = Some(first.earlier_runs.last().map_or(0, |last| last.until));
        let outcome = match self.run {
            Some(id) if first.runs.iter().all(|run| run.id != id) => {
                let fix = format!("`tailbound status {name} --all` lists its runs");
                return Err(Failure::bad_input(format!("{name} has no run {id}; {fix}")));
            }
            Some(id) => within(self.timeout, for_run(&session, &self.job, id)).await,
            None => within(self.timeout, for_version(&session, &self.job, None, run, None)).await,
        };
        if let (true, Ok(job)) = (session.json, session.client.job_head(name, 1).await) {
            session.show(job.summary, drop);
        }
        outcome
    }
}

async fn within(timeout: Option<Duration>, wait: impl Future<Output = Outcome>) -> Outcome {
    let Some(timeout) = timeout else { return wait.await };
    tokio::time::timeout(timeout, wait).await.unwrap_or_else(|_| {
        let message = format!("it is still going on after {}", humantime::format_duration(timeout));
        Err(Failure::new(Exit::Unknown, TIMEOUT, message))
    })
}

/// What one look at the cluster showed.
#[derive(Debug, PartialEq)]
pub enum Step {
    Going(String),
    Done(String),
    Failed(String),
    Unknown(String),
}

/// Repeats `look` until the work ends. An error here says nothing about the work itself.
pub async fn poll(session: &Session, look: impl AsyncFn() -> Result<Step, Error>) -> Outcome {
    let (started, epoch) = (Instant::now(), session.client.epoch());
    let (mut answered, mut reported) = (started, None::<(Instant, String)>);
    loop {
        let progress = match look().await.inspect(|_| answered = Instant::now()) {
            // A version, a run or a name may now stand for other work.
            Ok(_) if session.client.epoch() != epoch => {
                let cause = "the cluster was restored or recovered meanwhile, which may have undone \
                    this; see `tailbound status`, and repeat it";
                return Err(Failure::new(Exit::Unknown, "unknown", cause));
            }
            Ok(Step::Done(summary)) => {
                session.remark(Text::styled(GOOD, summary));
                return Ok(());
            }
            Ok(Step::Failed(cause)) => return Err(Failure::new(Exit::Failed, "failed", cause)),
            Ok(Step::Unknown(cause)) => return Err(Failure::new(Exit::Unknown, "unknown", cause)),
            Ok(Step::Going(progress)) => progress,
            Err(Error::Unavailable(_)) if answered.elapsed() < OUTAGE_PATIENCE => {
                "the cluster does not answer; still trying".to_owned()
            }
            Err(error) => {
                return Err(Failure::new(Exit::Unknown, "unknown", format!("lost track: {error}")));
            }
        };
        let is_news =
            |(at, text): &(Instant, String)| *text != progress && at.elapsed() >= REPORT_INTERVAL;
        if reported.as_ref().is_none_or(is_news) {
            note(
                Text::styled(DIM, format!("{:>5}s  ", started.elapsed().as_secs())).then(&progress),
            );
            reported = Some((Instant::now(), progress));
        }
        tokio::time::sleep((started.elapsed() / 20).clamp(SHORTEST_POLL, LONGEST_POLL)).await;
    }
}

/// Waits for whatever a write has begun.
pub async fn for_applied(
    session: &Session,
    job: &JobRef,
    applied: &Applied,
    lives: Option<Lives>,
) -> Outcome {
    let Applied { index, version, changed, .. } = *applied;
    match applied.run {
        Some(id) => for_run(session, job, id).await,
        None => {
            for_version(
                session,
                job,
                Some(version),
                changed.then_some(index),
                lives.filter(|_| changed),
            )
            .await
        }
    }
}

async fn for_run(session: &Session, job: &JobRef, id: u32) -> Outcome {
    poll(session, async || {
        let job = session.client.job_head(job.as_str(), TASKS_READ).await?;
        Ok(runs::judge(&job, id, judge(&job, None)))
    })
    .await
}

/// Without a `version`, waits for whichever is the latest. `run` is a position in the log: the run
/// that was going on just after it is awaited, even if another follows at once. `lives` is given
/// if the version may be a program that has never run.
pub async fn for_version(
    session: &Session,
    job: &JobRef,
    version: Option<u64>,
    run: Option<u64>,
    lives: Option<Lives>,
) -> Outcome {
    let lives = lives.map(RefCell::new);
    poll(session, async || {
        let job = session.client.job_head(job.as_str(), TASKS_READ).await?;
        let run = run.filter(|_| version.is_none_or(|it| it == job.summary.version));
        let step =
            run.and_then(|run| judge_earlier(&job, run)).unwrap_or_else(|| judge(&job, version));
        let Some(lives) = &lives else { return Ok(step) };
        let step = lives.borrow_mut().review(Instant::now(), &job, step);
        let youngest = lives.borrow().youngest(&job).filter(|_| matches!(step, Step::Done(_)));
        let Some((task, host)) = youngest.and_then(|it| Some((it, it.host.as_ref()?))) else {
            return Ok(step);
        };
        let host = session.client.host(host.as_str()).await?;
        Ok(lives.borrow_mut().doubt(task, &host).unwrap_or(step))
    })
    .await
}

/// The outcome of `run`, if a later one has begun.
fn judge_earlier(job: &Job, run: u64) -> Option<Step> {
    let (name, ours) = (&job.summary.name, job.earlier_runs.iter().find(|it| run < it.until)?);
    if run < ours.from {
        return Some(Step::Unknown(format!(
            "{name} has run too often since for that run's outcome to be kept"
        )));
    }
    let (good, all) = (grouped(ours.succeeded), grouped(ours.succeeded + ours.failed));
    let text = format!("{name} has finished: {good} of {all} succeeded, and a later run has begun");
    Some(if ours.failed == 0 { Step::Done(text) } else { Step::Failed(text) })
}

pub async fn for_stop(session: &Session, job: &JobRef) -> Outcome {
    poll(session, async || match session.client.job_head(job.as_str(), 1).await {
        Ok(Job { summary, .. }) if summary.state == JobState::Stopping => {
            Ok(Step::Going(format!("{} still running", grouped(summary.counts.running))))
        }
        Ok(Job { summary, .. }) if summary.state != JobState::Stopped => {
            Ok(Step::Failed(format!("{job} was submitted again, as version {}", summary.version)))
        }
        Err(error) if error.status() != Some(404) => Err(error),
        _ => Ok(Step::Done(format!("{job} has stopped"))),
    })
    .await
}

fn judge(job: &Job, awaited: Option<u64>) -> Step {
    let Job { summary, .. } = job;
    let name = &summary.name;
    let rollout = job.rollout.as_ref().filter(|_| !summary.batch);
    let rollout =
        rollout.filter(|rollout| awaited.is_none_or(|version| rollout.version == version));
    let version = awaited.or(rollout.map(|rollout| rollout.version)).unwrap_or(summary.version);
    let is_live = |task: &&Task| matches!(task.state, TaskState::Placed | TaskState::Running);
    let mut waiting = job.tasks.iter().filter(is_live).filter(|task| !task.ready && !task.outdated);
    let task_reason = waiting.find_map(|task| task.reason.as_ref());
    let reason = rollout.and_then(|rollout| rollout.reason.as_ref()).or(task_reason);
    let because = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
    let progress = progress(summary);

    // A run that has no tasks is in none of the job's counts.
    let has_tasks = summary.counts.queued + summary.counts.placed + summary.counts.running > 0;
    let last = job.runs.last().filter(|run| !has_tasks && run.version == version);
    if let Some(run) = last.filter(|run| matches!(run.state, RunState::Waiting | RunState::Skipped))
    {
        return runs::judge(job, run.id, Step::Going(progress));
    }
    match (summary.state, rollout.map(|rollout| rollout.state)) {
        (_, Some(RolloutState::Failed)) => {
            Step::Failed(format!("{name} version {version} was not rolled out{because}"))
        }
        (JobState::Stopped, _)
            if summary.batch
                && summary.counts.failed == 0
                && runs::have_all_succeeded(job)
                && summary.counts.succeeded
                    == summary.total_tasks.unwrap_or(summary.wanted.into()) =>
        {
            Step::Done(format!("{name} has finished: {progress}"))
        }
        (JobState::Stopping | JobState::Stopped, _) => Step::Failed(format!("{name} was stopped")),
        _ if summary.version > version => Step::Failed(format!(
            "version {} of {name} has replaced version {version}; see `tailbound why {name}`",
            summary.version
        )),
        (JobState::Succeeded, _) => Step::Done(format!("{name} has finished: {progress}")),
        (JobState::Scheduled, _) if summary.counts.failed == 0 => {
            let last = (summary.counts.succeeded > 0).then(|| format!("; in the last, {progress}"));
            Step::Done(format!("{name} waits for its next run{}", last.unwrap_or_default()))
        }
        (JobState::Failed | JobState::Scheduled, _) => {
            let cause = runs::failure(job).map(|cause| format!(" ({cause})"));
            Step::Failed(format!(
                "{name} has finished: {progress}{}; see `tailbound status {name}`",
                cause.unwrap_or_default()
            ))
        }
        (JobState::Running, None | Some(RolloutState::Complete))
            if !summary.batch && summary.ready >= summary.wanted =>
        {
            let doubt = job.notes.iter().find(|note| note.doubt);
            let doubt =
                doubt.map(|it| format!("; it is not known to be healthy, since {}", it.cause));
            Step::Done(format!(
                "{name} version {version} is rolled out: {progress}{}",
                doubt.unwrap_or_default()
            ))
        }
        (JobState::Pending, _) if reason.is_none() && summary.counts.queued > 0 => {
            Step::Going(format!("{progress}; if this lasts, see `tailbound why {name}`"))
        }
        _ if !summary.batch
            && job.next.is_none()
            && job.tasks.iter().filter(is_live).any(|task| task.outdated) =>
        {
            let ready =
                |old| job.tasks.iter().filter(|task| task.ready && task.outdated == old).count();
            let (new, old, wanted) = (ready(false), ready(true), summary.wanted);
            Step::Going(format!("{new} of {wanted} new replicas ready, {old} old serving{because}"))
        }
        _ => Step::Going(format!("{progress}{because}")),
    }
}
