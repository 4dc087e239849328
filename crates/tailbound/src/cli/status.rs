//! `status`.

use tailbound_client::api::{Job, JobList, JobSummary, LatencyQuery, RolloutState, Task, Window};
use tailbound_model::{JobName, Memory, PromiseState, TaskState};

use super::{Reading, Session};
use crate::{
    failure::Outcome,
    row,
    terminal::{
        BAD, BOLD, DIM, GOOD, Table, Text, WARN, say,
        words::{self, grouped, or_blank},
    },
};

/// About a screenful.
const TASKS_SHOWN: usize = 30;
/// Pages are in order of id, so the tasks worth showing are picked from many more.
const TASKS_READ: usize = 10_000;
/// The stretch of time that the measured line covers.
const RECENT_SECONDS: u64 = 10;
/// The newest windows are still on their way up the relays.
const SETTLING_SECONDS: u64 = 2;

#[derive(clap::Args)]
pub struct Status {
    /// The job to show [default: list them all]
    job: Option<JobName>,
    /// Show every task, not only 30, and a service's stopped replicas too
    #[arg(long, requires = "job")]
    all: bool,
    #[command(flatten)]
    reading: Reading,
}

impl Status {
    pub async fn run(self) -> Outcome {
        let session = self.reading.connect()?;
        let client = &session.client;
        let Some(name) = &self.job else {
            session.show(JobList { jobs: client.jobs().await?, next: None }, print_jobs);
            return Ok(());
        };
        let mut job = match self.all || session.json {
            true => client.job(name.as_str()).await?,
            false => client.job_head(name.as_str(), TASKS_READ).await?,
        };
        let recent = match job.summary.promise.is_some() && !session.json {
            true => recent_window(&session, name).await?,
            false => None,
        };
        if !session.json {
            job.tasks.sort_by_key(|task| interest(task, job.summary.batch));
        }
        let shown = if self.all { usize::MAX } else { tasks_worth_showing(&job) };
        session.show(job, |job| print_job(&job, recent, shown));
        Ok(())
    }
}

/// A service that has replicas omits those that earlier deploys stopped, which sort last.
fn tasks_worth_showing(job: &Job) -> usize {
    match job.tasks.iter().filter(|task| task.state != TaskState::Stopped).count() {
        others @ 1.. if !job.summary.batch => others.min(TASKS_SHOWN),
        _ => TASKS_SHOWN,
    }
}

/// Sorts the tasks in trouble first, and those that have ended last.
fn interest(task: &Task, batch: bool) -> (u8, u32) {
    let rank = match task.state {
        TaskState::Failed if batch => 0,
        TaskState::Placed | TaskState::Running if !(batch || task.ready || task.outdated) => 0,
        TaskState::Placed | TaskState::Running => 1,
        TaskState::Queued | TaskState::Lost => 2,
        TaskState::Failed | TaskState::Succeeded => 3,
        TaskState::Stopped => 4,
    };
    (rank, task.index)
}

/// One window over the last seconds, less any from before the job started, which would lower its rate.
async fn recent_window(session: &Session, job: &JobName) -> Outcome<Option<Window>> {
    let to = tailbound_transport::clock::wall().0 / 1000 - SETTLING_SECONDS;
    let first_window = async |from: u64, step| {
        let (from, to) = (Some(from as f64), Some(to as f64));
        let query = LatencyQuery { from, to, step: Some(step), ..Default::default() };
        session.client.latency(job.as_str(), query).await.map(|list| list.into_iter().next())
    };
    let Some(first) = first_window(to - RECENT_SECONDS, 1).await? else { return Ok(None) };
    Ok(first_window(first.start, to - first.start).await?)
}

/// "2 of 3 ready", or "10 of 12 succeeded, 2 running".
pub fn progress(job: &JobSummary) -> String {
    let (counts, wanted) = (job.counts, grouped(job.wanted.into()));
    let (done, rest) = match job.batch {
        true => (
            format!("{} of {wanted} succeeded", grouped(counts.succeeded)),
            vec![
                (counts.failed, "failed"),
                (counts.running + counts.placed, "running"),
                (counts.queued, "queued"),
            ],
        ),
        false => (
            format!("{} of {wanted} ready", grouped(job.ready.into())),
            vec![(counts.queued, "queued")],
        ),
    };
    let rest = rest.into_iter().filter(|(count, _)| *count > 0);
    rest.fold(done, |text, (count, state)| format!("{text}, {} {state}", grouped(count)))
}

/// The job's promise, after how it is doing.
fn standing(job: &JobSummary) -> Option<Text> {
    let (state, promise) = (job.promise_state?, job.promise.as_ref()?);
    let hidden = job.over_target && state == PromiseState::OverRate;
    let also = if hidden { " and over target" } else { "" };
    Some(words::promise_state(state).then(format!("{also}: {promise}")))
}

fn print_jobs(list: JobList) {
    if list.jobs.is_empty() {
        return say(
            "No jobs. `tailbound init` writes a job file, and `tailbound apply` submits it.",
        );
    }
    let rows = list.jobs.iter().map(|job| {
        let promise = standing(job);
        let state = words::name(job.state);
        row![&job.name, job.class, job.version, state, progress(job), promise.unwrap_or_default()]
    });
    Table::new(&["JOB", "CLASS", "VERSION", "STATE", "TASKS", "PROMISE"], rows).print();
}

fn print_job(job: &Job, recent: Option<Window>, tasks_shown: usize) {
    let summary = &job.summary;
    let fact = |label: &str, text: Text| say(Text::styled(DIM, label).padded(10).then(text));
    let kind = format!("  version {}, {}", summary.version, summary.class);
    say(Text::styled(BOLD, &summary.name).then(kind));
    fact("State", format!("{}: {}", words::name(summary.state), progress(summary)).into());
    if let Some(promise) = standing(summary) {
        fact("Promise", promise);
        fact("Measured", measured(recent));
    }
    if let Some(schedule) = job.spec["schedule"].as_str() {
        fact("Schedule", format!("{schedule} (UTC)").into());
    }
    if !job.failed_indexes.is_empty() {
        fact("Failed", Text::styled(BAD, format!("indexes {}", job.failed_indexes)).one_line(400));
    }
    if let Some(ended) = job.ended {
        let hosts: Vec<_> = job.hosts.iter().map(|host| host.as_str()).collect();
        let on = if hosts.is_empty() { String::new() } else { format!(", on {}", hosts.join(" ")) };
        fact("Ended", Text::from(words::time(ended)).then(on).one_line(400));
    }
    if let Some(rollout) = job.rollout.as_ref().filter(|it| it.state != RolloutState::Complete) {
        let (style, state) = match rollout.state {
            RolloutState::Failed => (BAD, "failed"),
            _ => (WARN, "is in progress"),
        };
        let reason = or_blank(rollout.reason.as_ref().map(|reason| format!(": {reason}")));
        fact(
            "Rollout",
            Text::styled(style, format!("version {} {state}", rollout.version)).then(reason),
        );
    }
    if !job.tasks.is_empty() {
        const HEADINGS: &[&str] =
            &["TASK", "INDEX", "HOST", "STATE", "ADDRESS", "CPU", "MEMORY", "RESTARTS", "NOTE"];
        say("");
        Table::new(
            HEADINGS,
            job.tasks.iter().take(tasks_shown).map(|task| task_row(task, summary.batch)),
        )
        .print();
    }
    if job.next.is_some() || job.tasks.len() > tasks_shown {
        let only_stopped = job.next.is_none()
            && job.tasks.iter().skip(tasks_shown).all(|task| task.state == TaskState::Stopped);
        let rest = if only_stopped { "stopped" } else { "more" };
        say(Text::styled(DIM, format!("There are {rest} tasks; --all shows them.")));
    }
}

fn measured(recent: Option<Window>) -> Text {
    let Some(window) = recent.filter(|window| window.count > 0) else {
        return format!("no spans in the last {RECENT_SECONDS} s").into();
    };
    let mut text = Text::default();
    for target in &window.targets {
        let Some(measured) = target.measured_ms else { continue };
        let style = if measured > target.target_ms { BAD } else { GOOD };
        let quantile = words::quantile(target.quantile);
        text = text
            .then(Text::styled(style, format!("{quantile} {}", words::millis(measured))))
            .then(", ");
    }
    let (rate, seconds) = (grouped(window.count.div_ceil(window.seconds)), window.seconds);
    text = text.then(format!("{rate} requests per second over the last {seconds} s"));
    if window.errors > 0 {
        text = text.then(Text::styled(BAD, format!(", {} failed", grouped(window.errors))));
    }
    if window.coverage < 1.0 {
        let share = (window.coverage * 100.0).floor();
        text = text.then(Text::styled(WARN, format!(" ({share}% coverage)")));
    }
    text
}

fn task_row(task: &Task, batch: bool) -> Vec<Text> {
    let state = match task.state {
        TaskState::Running if batch => Text::from(task.state),
        TaskState::Running if task.ready => Text::styled(GOOD, "ready"),
        TaskState::Running if task.outdated => Text::styled(DIM, "leaving"),
        TaskState::Running => Text::styled(WARN, "not ready"),
        TaskState::Failed | TaskState::Lost => Text::styled(BAD, task.state),
        state => Text::styled(DIM, state),
    };
    row![
        task.id,
        task.index,
        or_blank(task.host.as_ref()),
        state.then(Text::styled(DIM, if task.outdated { " (old version)" } else { "" })),
        or_blank(task.address.as_ref().filter(|_| !batch && task.state == TaskState::Running)),
        words::cores(task.cpu),
        Memory(task.memory),
        or_blank((task.restarts > 0).then_some(task.restarts)),
        or_blank(task.reason.as_ref()),
    ]
}
