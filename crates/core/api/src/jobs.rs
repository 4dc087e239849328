//! Submitting, changing and reading jobs.

use std::collections::BTreeMap;

use tailbound_model::{
    Class, HostName, JobKey, JobRef, PromiseState, RunState, TaskId, TaskState, grouped,
};

use crate::{Error, Event, Measured, Note, Throttled};

inputs! {
    /// The query of `GET /v1/jobs`.
    #[derive(Default)]
    pub struct JobQuery {
        /// Also list the jobs that were stopped, and those of which only the record is left.
        pub all: Option<bool>,
        /// The `next` of the previous answer.
        pub page: Option<String>,
        /// The most jobs to return.
        pub limit: Option<usize>,
    }

    /// The body of `POST /v1/jobs/NAME/scale`.
    pub struct Scale {
        /// The new number of replicas.
        pub replicas: u32,
    }

    /// The body of `POST /v1/failed-applies`.
    pub struct FailedApply {
        /// The jobs that the deploy was for. If that is not known, give none: it then counts for every job, but only for this token.
        pub jobs: Vec<AttemptedJob>,
    }

    /// One job of a deploy that failed.
    pub struct AttemptedJob {
        /// The job.
        pub name: JobRef,
        /// The `version` with which its file was accepted, if it was.
        pub version: Option<u32>,
        /// The `changed` of that answer.
        #[serde(default)]
        pub changed: bool,
    }

    /// The query of `POST /v1/jobs/NAME/run`.
    #[derive(Default)]
    pub struct RunQuery {
        /// Let the job's unfinished runs go on, though this one has other fields.
        pub alongside: Option<bool>,
        /// The runs to wait for, as in `extract:3,clean:7`. The default for each job in `after` is its latest.
        pub after: Option<String>,
    }

    /// The query of `POST /v1/jobs/NAME/rollback`.
    pub struct RollbackQuery {
        /// The good version to return to. The default is the last one of another program.
        pub to: Option<u32>,
    }

    /// The query of `GET /v1/jobs/NAME/why`.
    #[derive(Default)]
    pub struct WhyQuery {
        /// Explain this host alone.
        pub host: Option<HostName>,
    }
}

bodies! {
    /// The answer to `PUT /v1/jobs/NAME`, and to `scale`, `restart`, `rollback` and `run`.
    pub struct Applied {
        /// The write's position in the log.
        pub index: u64,
        /// The version that the write made, or else the one that the job runs.
        pub version: u64,
        /// False if the job was already as submitted.
        pub changed: bool,
        /// All of a guaranteed or reserved job's placements, but for those on lost hosts. Best-effort tasks may be queued.
        pub placements: Vec<Placement>,
        /// The id of the run that it asked for, if it did.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub run: Option<u32>,
        /// Present if the version waits for the jobs in its `after`. `/outcome` takes it in place of `version`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub deferred: Option<u64>,
        /// The version that was waiting, if the write gave it up.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub withdrawn: Option<u64>,
    }

    /// One task's host.
    pub struct Placement {
        /// The task.
        pub task: TaskId,
        /// Its host.
        pub host: HostName,
        /// An upper bound on the age of the host's measurements when it was chosen.
        pub measurement_age_ms: Option<u64>,
    }

    /// The answer to `POST /v1/jobs/NAME/plan`. A plan changes nothing.
    pub struct Plan {
        /// The job's newest version that runs or waits, for `If-Match`; 0 if it does not exist.
        pub version: u64,
        /// The fields that would change.
        pub diff: Vec<FieldChange>,
        /// Where new tasks would go.
        pub placements: Vec<Placement>,
        /// The best-effort tasks that would give way.
        pub displaced: Vec<Displaced>,
        /// Present if the job would be refused.
        pub refusal: Option<Error>,
        /// The run of a batch job that would start. An unchanged job gets one if its pipeline resumes.
        pub run: Option<u32>,
        /// What its promise would ask of each job that it calls, directly or through others.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub calls: Vec<crate::CallDemand>,
    }

    /// The answer to `POST /v1/plan`.
    pub struct Plans {
        /// One for each job, as if those before it had been submitted. A refused job holds nothing.
        pub plans: Vec<Plan>,
    }

    /// One changed field of a job file.
    pub struct FieldChange {
        /// Its path, such as `env.MODE`.
        pub field: String,
        /// Its present value, as a job file spells it.
        pub from: Option<serde_json::Value>,
        /// Its new value.
        pub to: Option<serde_json::Value>,
    }

    /// A best-effort task that would give way.
    pub struct Displaced {
        /// Its job.
        pub job: JobKey,
        /// The task.
        pub task: TaskId,
        /// Its host.
        pub host: HostName,
    }

    /// The answer to `GET /v1/jobs`, in order of name.
    pub struct JobList {
        /// One page of jobs.
        pub jobs: Vec<JobSummary>,
        /// Pass this as `page` for the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next: Option<String>,
    }

    /// A job without its tasks.
    pub struct JobSummary {
        /// Its name.
        pub name: JobKey,
        /// Rises with each change, from 1.
        pub version: u64,
        /// How it is treated when a host is short of something.
        pub class: Class,
        /// Whether its tasks run to completion.
        pub batch: bool,
        /// What it is doing.
        pub state: JobState,
        /// The promise of a guaranteed job, as a sentence.
        pub promise: Option<String>,
        /// How the promise is doing.
        pub promise_state: Option<PromiseState>,
        /// Whether its replicas stay over target, which `over_rate` does not say.
        #[serde(default)]
        pub over_target: bool,
        /// The number of replicas wanted, or of tasks in a run.
        pub wanted: u32,
        /// The tasks that may get traffic.
        pub ready: u32,
        /// Its tasks by state.
        pub counts: TaskCounts,
        /// For a batch job, the number of tasks in the runs that `counts` covers: `wanted`, or more if
        /// runs overlap.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub total_tasks: Option<u64>,
        /// Present while any host holds it back.
        pub throttled: Option<Throttled>,
        /// Its tasks on hosts whose measurements are not fresh. They may be throttled unseen.
        #[serde(default)]
        pub unheard_tasks: u32,
        /// When its schedule next starts a run, or would but for the run that is under way.
        pub next_run: Option<f64>,
        /// What a person should know about a service that its states do not say.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub marks: Vec<Mark>,
    }

    /// A verdict on a service. Both texts are for people, and may change.
    pub struct Mark {
        /// A word or two, such as "canary paused" or "unproved".
        pub label: String,
        /// The evidence, and the way out if there is one.
        pub reason: String,
    }

    /// What a job is doing.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum JobState {
        /// Accepted, and no task runs yet.
        Pending,
        /// Tasks are running.
        Running,
        /// A new version is replacing the old one.
        Deploying,
        /// Waiting for its next scheduled run.
        Scheduled,
        /// Every task of a batch job succeeded.
        Succeeded,
        /// A batch job has ended, and some task failed.
        Failed,
        /// Stopped, and some task has not ended yet.
        Stopping,
        /// Stopped, and every task has ended or was given up with its host. `/outcome?stop=true` tells which.
        Stopped,
    }

    /// Tasks by state.
    #[derive(Copy, Default)]
    pub struct TaskCounts {
        /// Waiting for a host.
        pub queued: u64,
        /// Committed to a host that has not confirmed them.
        pub placed: u64,
        /// Confirmed by their hosts.
        pub running: u64,
        /// Exited with 0.
        pub succeeded: u64,
        /// Exited otherwise, or could not start.
        pub failed: u64,
    }

    /// The answer to `GET /v1/jobs/NAME`. Its `ETag` is the version.
    pub struct Job {
        /// The job as lists show it.
        #[serde(flatten)]
        pub summary: JobSummary,
        /// The evidence for `promise_state`.
        pub promise_reason: Option<String>,
        /// Its latest requests, if it had any.
        pub measured: Option<Measured>,
        /// Whether `measured` is absent because the last ten seconds were not all measured. If so,
        /// it is unknown whether there were requests.
        #[serde(default)]
        pub unheard: bool,
        /// The refusal of its latest change, if no version has been accepted since.
        #[serde(default)]
        pub refusal: Option<crate::Event>,
        /// The event that ended its present version's canary stage, while that is kept.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub promotion: Option<Event>,
        /// What its hosts cannot know of its requests, and the like.
        #[serde(default)]
        pub notes: Vec<Note>,
        /// The services that it waits for, as declared or seen, directly or through others.
        #[serde(default)]
        pub waits_for: Vec<JobKey>,
        /// What its promise asks of each job that it calls, directly or through others.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub calls: Vec<crate::CallDemand>,
        /// The job file's fields, in a form that `PUT` accepts.
        pub spec: serde_json::Value,
        /// The latest change of version, if there was one.
        pub rollout: Option<Rollout>,
        /// When it ran out of tasks, if it has.
        #[serde(default)]
        pub ended: Option<f64>,
        /// The indexes of this run that failed with no retry left, as in `1,4-7`.
        #[serde(default)]
        pub failed_indexes: String,
        /// A batch job's unfinished runs and at least 16 of its latest, oldest first.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub runs: Vec<Run>,
        /// Up to 16 earlier runs of this version, oldest first. Runs that overlapped count as one.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub earlier_runs: Vec<EarlierRun>,
        /// The hosts on which tasks of this run or version have ended.
        #[serde(default)]
        pub hosts: Vec<HostName>,
        /// One page of tasks, in order of id. An hour after a job's end, only a few are left.
        pub tasks: Vec<Task>,
        /// Pass this as `page` for the rest.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next: Option<String>,
    }

    /// One run of all a batch job's tasks.
    pub struct Run {
        /// Counts the job's runs from 1. Its tasks have it in `TAILBOUND_RUN_ID`.
        pub id: u32,
        /// The version that it runs.
        pub version: u64,
        /// How far it has come.
        pub state: RunState,
        /// Its number of tasks.
        pub tasks: u32,
        /// Those that succeeded.
        pub succeeded: u32,
        /// Those that failed with no retry left.
        pub failed: u32,
        /// What it waits for, or why it did not succeed.
        pub reason: Option<String>,
        /// Whether an earlier run was unfinished when it was asked for. The job's `counts` then cover both.
        #[serde(default)]
        pub overlaps: bool,
    }

    /// A run that another has followed.
    pub struct EarlierRun {
        /// It answers each write whose `index` is at least this, and under `until`.
        pub from: u64,
        /// The position in the log at which the next run began.
        pub until: u64,
        /// Its tasks that succeeded.
        pub succeeded: u64,
        /// Those that failed with no retry left.
        pub failed: u64,
    }

    /// The progress of one version.
    pub struct Rollout {
        /// The version being rolled out.
        pub version: u64,
        /// How it stands.
        pub state: RolloutState,
        /// What it waits for, or why it failed.
        pub reason: Option<String>,
        /// Present until the version is promoted, if it began as a canary.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub canary: Option<crate::CanaryStatus>,
        /// What it has yet to show, if it has rolled out with too few requests to prove that it keeps its promise.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub unproved: Option<String>,
    }

    /// How a rollout stands.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum RolloutState {
        /// Tasks are being started or replaced.
        InProgress,
        /// Every replica has run the version and been ready. `/outcome` says whether the deploy succeeded.
        Complete,
        /// It failed, and the previous version was put back if there is one.
        Failed,
        /// Its canary waits for `promote`, or cannot be judged.
        Paused,
    }

    /// One replica or batch task.
    pub struct Task {
        /// Unique in the cluster.
        pub id: TaskId,
        /// Its position in the job, from 0.
        pub index: u32,
        /// The version that it runs, while it is on a host.
        pub version: Option<u64>,
        /// Whether it is live and runs something other than the job's present version.
        pub outdated: bool,
        /// Whether it belongs to a run before the one that the job's counts are of.
        #[serde(default)]
        pub earlier_run: bool,
        /// Absent while it is queued.
        pub host: Option<HostName>,
        /// Where it is in its life.
        pub state: TaskState,
        /// Whether it may get traffic.
        pub ready: bool,
        /// `host:port`, once it runs.
        pub address: Option<String>,
        /// Its named ports.
        pub ports: BTreeMap<String, u16>,
        /// Its process id on its host.
        pub pid: Option<u32>,
        /// Its reservation, in cores.
        pub cpu: f64,
        /// Its memory limit, in bytes.
        pub memory: u64,
        /// How often its host has restarted it.
        pub restarts: u32,
        /// Why it ended, or what it waits for.
        pub reason: Option<String>,
    }

    /// The answer to `GET /v1/jobs/NAME/why`. It also answers for a job that was only ever refused.
    pub struct Why {
        /// The job.
        pub job: JobKey,
        /// How it stands, in a sentence.
        pub summary: String,
        /// Its latest incident of the last hour, with the likely cause.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub incident: Option<crate::Incident>,
        /// What the present measurements say, a sentence each.
        pub findings: Vec<Finding>,
        /// Each best-effort job that a host holds back for its sake, or each host that holds it back.
        #[serde(default)]
        pub restraints: Vec<Restraint>,
        /// Its recent refusals, throttles, moves and resizes, oldest first.
        pub events: Vec<Event>,
    }

    /// One host's evidence for holding one best-effort job back.
    pub struct Restraint {
        /// The host.
        pub host: HostName,
        /// The best-effort job.
        pub job: JobKey,
        /// The share of its unthrottled use that it is allowed; 0 if it is frozen.
        pub share: f32,
        /// `own_use`, `total_use` (of all best-effort work), `experiment`, `budget`, `shared_lock` or `floor`.
        pub ground: String,
        /// The service that this protects. The floor names none.
        pub protects: Option<JobKey>,
        /// `cpu`, `cache`, `disk` or `network`, for a cap.
        pub resource: Option<String>,
        /// What it may use of that: cores, or bytes a second.
        pub allowed: Option<f32>,
        /// The use at which the service is estimated to pass its error budget.
        pub harmful_rate: Option<f32>,
        /// The probability that the harm is real.
        pub confidence: Option<f32>,
    }

    /// Something that is true of a job now.
    pub struct Finding {
        /// The host that it concerns, if just one.
        pub host: Option<HostName>,
        /// The fact, with its measurements.
        pub message: String,
    }
}

impl JobSummary {
    /// "2 of 3 ready", or "10 of 12 succeeded, 2 running".
    pub fn progress(&self) -> String {
        let (counts, wanted) =
            (self.counts, grouped(self.total_tasks.unwrap_or(self.wanted.into())));
        let (done, rest) = match self.batch {
            true => (
                format!("{} of {wanted} succeeded", grouped(counts.succeeded)),
                vec![
                    (counts.failed, "failed"),
                    (counts.running + counts.placed, "running"),
                    (counts.queued, "queued"),
                ],
            ),
            false => (
                format!("{} of {wanted} ready", grouped(self.ready.into())),
                vec![(counts.queued, "queued")],
            ),
        };
        let rest = rest.into_iter().filter(|(count, _)| *count > 0);
        rest.fold(done, |text, (count, state)| format!("{text}, {} {state}", grouped(count)))
    }
}
