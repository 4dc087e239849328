//! `status`.

use tailbound_client::api::{Job, JobList, JobSummary, Measured, RolloutState, Task, Throttled};
use tailbound_model::{JobName, Memory, PromiseState, TaskState};

use super::Reading;
use crate::{
    failure::Outcome,
    row,
    terminal::{
        BAD, BOLD, DIM, GOOD, Table, Text, WARN, say,
        words::{self, counted, grouped, or_blank},
    },
};

/// About a screenful.
const TASKS_SHOWN: usize = 30;
/// Pages are in order of id, so the tasks worth showing are picked from many more.
const TASKS_READ: usize = 10_000;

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
        if !session.json {
            job.tasks.sort_by_key(|task| interest(task, job.summary.batch));
        }
        let shown = if self.all { usize::MAX } else { tasks_worth_showing(&job) };
        session.show(job, |job| print_job(&job, shown));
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
        let held = or_blank(job.throttled.as_ref().map(|_| ", throttled"));
        let state = Text::from(words::name(job.state)).then(Text::styled(WARN, held));
        row![&job.name, job.class, job.version, state, progress(job), promise.unwrap_or_default()]
    });
    Table::new(&["JOB", "CLASS", "VERSION", "STATE", "TASKS", "PROMISE"], rows).print();
}

fn print_job(job: &Job, tasks_shown: usize) {
    let summary = &job.summary;
    let fact = |label: &str, text: Text| say(Text::styled(DIM, label).padded(10).then(text));
    let kind = format!("  version {}, {}", summary.version, summary.class);
    say(Text::styled(BOLD, &summary.name).then(kind));
    fact("State", format!("{}: {}", words::name(summary.state), progress(summary)).into());
    if let Some(promise) = standing(summary) {
        fact("Promise", promise);
    }
    measurements(job).into_iter().for_each(|(label, text)| fact(label, text));
    if let Some(held) = &summary.throttled {
        fact("Throttled", Text::styled(WARN, throttling(held)));
    }
    if let Some(schedule) = job.spec["schedule"].as_str() {
        let next = summary.next_run.map(|at| format!(", next at {}", words::time(at)));
        fact("Schedule", format!("{schedule} (UTC){}", or_blank(next)).into());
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

/// Its requests, and what to know about them.
fn measurements(job: &Job) -> Vec<(&'static str, Text)> {
    let has_missed = |it: &Measured| {
        it.failed > 0
            || it
                .tails
                .iter()
                .any(|tail| tail.target_ms.is_some_and(|target| tail.measured_ms > target))
    };
    let measured = match &job.measured {
        Some(measured) if has_missed(measured) => Some(Text::styled(BAD, &measured.summary)),
        Some(measured) => Some(Text::from(&measured.summary)),
        None => job.summary.promise_state.map(|_| "no requests in the last 10 s".into()),
    };
    let reason = job
        .promise_reason
        .as_ref()
        .filter(|_| job.summary.promise_state != Some(PromiseState::Holding));
    let notes =
        job.notes.iter().filter(|note| reason.is_none_or(|reason| !reason.contains(&note.cause)));
    let notes = notes
        .map(|note| ("Note", Text::styled(WARN, &note.cause).then(format!(": {}", note.cure))));
    let waits: Vec<_> = job.waits_for.iter().map(JobName::as_str).collect();
    let waits = (!waits.is_empty()).then(|| ("Waits for", waits.join(", ").into()));
    let facts =
        [measured.map(|text| ("Measured", text)), reason.map(|text| ("Why", text.into())), waits];
    facts.into_iter().flatten().chain(notes).collect()
}

/// "on 2 hosts, where it uses 1.5 cores, for the sake of checkout".
pub fn throttling(held: &Throttled) -> String {
    let services: Vec<_> = held.protects.iter().map(JobName::as_str).collect();
    let sake = or_blank(
        (!services.is_empty()).then(|| format!(", for the sake of {}", services.join(", "))),
    );
    format!(
        "on {}, where it uses {} cores{sake}",
        counted(held.hosts, "host"),
        words::cores(held.cpu)
    )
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
