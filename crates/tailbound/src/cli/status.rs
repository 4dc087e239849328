//! `status`.

use tailbound_client::api::{
    CanaryStatus, Event, Job, JobList, JobState, JobSummary, Measured, RolloutState, Task,
    Throttled, VersionFigures,
};
use tailbound_model::{JobRef, Memory, PromiseState, TaskState, TeamName};

use super::{Reading, Session};
use crate::{
    failure::Outcome,
    row,
    terminal::{
        BAD, BOLD, DIM, GOOD, Table, Text, WARN, say, warn,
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
    job: Option<JobRef>,
    /// Show every task, not only 30, and stopped replicas and earlier runs too
    #[arg(long, requires = "job")]
    all: bool,
    /// List only this team's jobs
    #[arg(long, conflicts_with = "job")]
    team: Option<TeamName>,
    #[command(flatten)]
    reading: Reading,
}

impl Status {
    pub async fn run(self) -> Outcome {
        let session = self.reading.connect()?;
        self.show(&session).await?;
        // The jobs' states would otherwise pass for what their hosts have been told.
        let cluster = session.client.single_attempt().cluster().await;
        cluster.ok().and_then(|it| it.hold).into_iter().for_each(warn);
        Ok(())
    }

    async fn show(&self, session: &Session) -> Outcome {
        let client = session.client.in_team(self.team.as_ref().map(TeamName::as_str));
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
        _ if task.earlier_run => 5,
        TaskState::Failed if batch => 0,
        TaskState::Placed | TaskState::Running if !(batch || task.ready || task.outdated) => 0,
        TaskState::Placed | TaskState::Running => 1,
        TaskState::Queued | TaskState::Lost => 2,
        TaskState::Failed | TaskState::Succeeded => 3,
        TaskState::Stopped => 4,
    };
    (rank, task.index)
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
        row![&job.name, job.class, job.version, state, job.progress(), promise.unwrap_or_default()]
    });
    Table::new(&["JOB", "CLASS", "VERSION", "STATE", "TASKS", "PROMISE"], rows).print();
}

fn print_job(job: &Job, tasks_shown: usize) {
    let summary = &job.summary;
    let fact = |label: &str, text: Text| say(Text::styled(DIM, label).padded(10).then(text));
    let kind = format!("  version {}, {}", summary.version, summary.class);
    say(Text::styled(BOLD, &summary.name).then(kind));
    fact("State", format!("{}: {}", words::name(summary.state), summary.progress()).into());
    if let Some(promise) = standing(summary) {
        fact("Promise", promise);
    }
    if let Some(Event { time, reason: Some(reason), .. }) = &job.refusal {
        let what = format!("its latest change, at {}", words::time(*time));
        fact("Refused", Text::styled(BAD, what).then(format!(": {reason}")));
    }
    if summary.unheard_tasks > 0 {
        let tasks = counted(summary.unheard_tasks, "task");
        fact(
            "Unheard",
            Text::styled(WARN, format!("the hosts of {tasks}, whose state may have changed")),
        );
    }
    measurements(job).into_iter().for_each(|(label, text)| fact(label, text));
    if let Some(held) = &summary.throttled {
        fact("Throttled", Text::styled(WARN, throttling(held)));
    }
    if let Some(schedule) = schedule(&job.spec) {
        let next = summary.next_run.map(|at| format!(", next at {}", words::time(at)));
        fact("Schedule", format!("{schedule}{}", or_blank(next)).into());
    }
    if !job.failed_indexes.is_empty() {
        fact("Failed", Text::styled(BAD, format!("indexes {}", job.failed_indexes)).one_line(400));
    }
    if let Some(ended) = job.ended {
        let hosts: Vec<_> = job.hosts.iter().map(|host| host.as_str()).collect();
        let on = if hosts.is_empty() { String::new() } else { format!(", on {}", hosts.join(" ")) };
        fact("Ended", Text::from(words::time(ended)).then(on).one_line(400));
    }
    let is_stopped = matches!(summary.state, JobState::Stopping | JobState::Stopped);
    let is_news =
        |state| state == RolloutState::Failed || state != RolloutState::Complete && !is_stopped;
    if let Some(rollout) = job.rollout.as_ref().filter(|it| is_news(it.state)) {
        let (style, state) = match rollout.state {
            RolloutState::Failed => (BAD, "failed"),
            RolloutState::Paused => (WARN, "is paused"),
            _ => (WARN, "is in progress"),
        };
        let reason = or_blank(rollout.reason.as_ref().map(|reason| format!(": {reason}")));
        fact(
            "Rollout",
            Text::styled(style, format!("version {} {state}", rollout.version)).then(reason),
        );
        rollout
            .canary
            .iter()
            .flat_map(comparison)
            .for_each(|(label, text)| fact(label, text.into()));
    }
    if let Some(lack) = job.rollout.as_ref().and_then(|it| it.unproved.as_ref()) {
        fact("Rollout", Text::styled(WARN, "unproved").then(format!(": {lack}")));
    }
    for mark in summary.marks.iter().filter(|it| matches!(&*it.label, "waiting" | "not started")) {
        fact("Rollout", Text::styled(WARN, &mark.reason));
    }
    super::runs::print(job, tasks_shown == usize::MAX);
    if !job.tasks.is_empty() {
        say("");
        let failed = job.rollout.as_ref().filter(|it| it.state == RolloutState::Failed);
        let shown = &job.tasks[..tasks_shown.min(job.tasks.len())];
        task_table(shown, summary.batch, failed.map(|it| it.version)).print();
    }
    if job.next.is_some() || job.tasks.len() > tasks_shown {
        let only_stopped = job.next.is_none()
            && job.tasks.iter().skip(tasks_shown).all(|task| task.state == TaskState::Stopped);
        let rest = if only_stopped { "stopped" } else { "more" };
        say(Text::styled(DIM, format!("There are {rest} tasks; --all shows them.")));
    }
}

/// The canaries' requests, and the old replicas' in the same seconds.
fn comparison(canary: &CanaryStatus) -> impl Iterator<Item = (&'static str, String)> {
    let figures = |it: &VersionFigures| {
        let (requests, tail) = (counted(it.requests, "request"), it.tail? * 100.0);
        let (version, failed, late) = (it.version, grouped(it.failed), grouped(it.late));
        Some(format!(
            "version {version}: {requests}, {failed} failed, {late} late, tail at {tail:.0}% of its target"
        ))
    };
    let held = canary.hold_seconds.map(|hold| format!("{} of {hold} s", canary.held_seconds));
    let facts =
        [("Canary", figures(&canary.new)), ("Baseline", figures(&canary.old)), ("Held", held)];
    facts.into_iter().filter_map(|(label, text)| Some((label, text?)))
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
        None if job.summary.promise_state.is_none() => None,
        None if job.unheard => {
            Some(Text::styled(WARN, "unknown: the last 10 s were not all measured"))
        }
        None => Some("no requests in the last 10 s".into()),
    };
    let reason = job
        .promise_reason
        .as_ref()
        .filter(|_| job.summary.promise_state != Some(PromiseState::Holding));
    let notes =
        job.notes.iter().filter(|note| reason.is_none_or(|reason| !reason.contains(&note.cause)));
    let notes = notes
        .map(|note| ("Note", Text::styled(WARN, &note.cause).then(format!(": {}", note.cure))));
    let waits: Vec<_> = job.waits_for.iter().map(|job| job.as_str()).collect();
    let waits = (!waits.is_empty()).then(|| ("Waits for", waits.join(", ").into()));
    let facts =
        [measured.map(|text| ("Measured", text)), reason.map(|text| ("Why", text.into())), waits];
    let calls = job.calls.iter().map(|it| ("Calls", format!("{}: {}", it.to, it.message).into()));
    facts.into_iter().flatten().chain(calls).chain(notes).collect()
}

/// "on 2 hosts, where it uses 1.5 cores, for the sake of checkout".
pub fn throttling(held: &Throttled) -> String {
    let services: Vec<_> = held.protects.iter().map(|job| job.as_str()).collect();
    let sake = or_blank(
        (!services.is_empty()).then(|| format!(", for the sake of {}", services.join(", "))),
    );
    format!(
        "on {}, where it uses {} cores{sake}",
        counted(held.hosts, "host"),
        words::cores(held.cpu)
    )
}

/// Versions are shown only while some task runs another than the job's.
fn task_table(tasks: &[Task], batch: bool, failed_version: Option<u64>) -> Table {
    const HEADINGS: &[&str] = &[
        "TASK", "INDEX", "VERSION", "HOST", "STATE", "ADDRESS", "CPU", "MEMORY", "RESTARTS", "NOTE",
    ];
    let is_mixed = tasks.iter().any(|task| task.outdated);
    let rows = tasks.iter().map(|task| {
        row![
            task.id,
            task.index,
            or_blank(task.version.filter(|_| is_mixed)),
            or_blank(task.host.as_ref()),
            task_state(task, batch, failed_version),
            or_blank(task.address.as_ref().filter(|_| !batch && task.state == TaskState::Running)),
            words::cores(task.cpu),
            Memory(task.memory),
            or_blank((task.restarts > 0).then_some(task.restarts)),
            or_blank(task.reason.as_ref()),
        ]
    });
    Table::new(HEADINGS, rows)
}

fn task_state(task: &Task, batch: bool, failed_version: Option<u64>) -> Text {
    let state = match task.state {
        TaskState::Running if batch => Text::from(task.state),
        TaskState::Running if task.ready => Text::styled(GOOD, "ready"),
        TaskState::Running if task.outdated => Text::styled(DIM, "leaving"),
        TaskState::Running => Text::styled(WARN, "not ready"),
        TaskState::Failed | TaskState::Lost => Text::styled(BAD, task.state),
        state => Text::styled(DIM, state),
    };
    let origin = match task {
        Task { outdated: true, version: Some(_), .. } if task.version == failed_version => {
            " (failed version)"
        }
        Task { outdated: true, .. } => " (old version)",
        Task { earlier_run: true, .. } => " (earlier run)",
        _ => "",
    };
    state.then(Text::styled(DIM, origin))
}

#[test]
fn a_version_that_is_being_undone_is_not_called_old() {
    let task = |version: u64| {
        let task = serde_json::json!({
            "id": 1, "index": 0, "version": version, "outdated": version != 7, "state": "running",
            "ready": true, "ports": {}, "cpu": 1, "memory": 1, "restarts": 0,
        });
        serde_json::from_value::<Task>(task).unwrap()
    };
    let lines = task_table(&[5, 6, 7].map(task), false, Some(6)).lines();
    for (line, text) in lines.iter().zip(["VERSION", "(old version)", "(failed version)", "7"]) {
        assert!(format!("{line:?}").contains(text), "{line:?}");
    }
}

fn schedule(spec: &serde_json::Value) -> Option<String> {
    let zone = spec["time_zone"].as_str().unwrap_or("UTC");
    Some(format!("{} ({zone})", spec["schedule"].as_str()?))
}

#[test]
fn a_schedule_is_shown_with_its_own_time_zone() {
    for (field, zone) in [("", "UTC"), ("time_zone = 'Europe/Berlin'", "Europe/Berlin")] {
        let file =
            format!("name = 'a'\ncommand = ['a']\ntasks = 1\nschedule = '30 2 * * *'\n{field}");
        let spec = tailbound_jobfile::to_json(&tailbound_jobfile::parse(&file).unwrap());
        assert_eq!(schedule(&spec), Some(format!("30 2 * * * ({zone})")));
    }
}
