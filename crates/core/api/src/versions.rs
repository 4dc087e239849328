//! A job's versions, and the canary stage of the newest.

use tailbound_model::JobKey;

bodies! {
    /// The answer to `GET /v1/jobs/NAME/history`.
    pub struct History {
        /// The job.
        pub job: JobKey,
        /// Its last 20 versions, and any older ones to which it can return. The newest is first.
        pub versions: Vec<JobVersion>,
    }

    /// One version of a job.
    pub struct JobVersion {
        /// Its number.
        pub version: u64,
        /// When it was accepted. Absent, like `cause` and `token`, for a batch job's first version, and if
        /// a release without `history` accepted it.
        pub time: Option<f64>,
        /// The token that asked for it. An automatic rollback has none.
        pub token: Option<String>,
        /// Why it was made.
        pub cause: Option<VersionCause>,
        /// The version to which a rollback returned.
        pub restores: Option<u64>,
        /// What differs from the version before, in a short line.
        pub changes: String,
        /// What became of it.
        pub state: VersionState,
        /// Why it failed, if it did.
        pub reason: Option<String>,
        /// Its tasks on hosts. Versions that share tasks, as after a scale, count them under the latest.
        pub tasks: u32,
        /// Whether `rollback --to` can return to it.
        pub restorable: bool,
    }

    /// The command that made a version.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum VersionCause {
        /// A job file was submitted.
        Apply,
        /// The number of replicas was set.
        Scale,
        /// Every task was to be replaced.
        Restart,
        /// A good version was put back, by a client or automatically.
        Rollback,
    }

    /// What became of a version.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum VersionState {
        /// Only its canaries run it.
        Canary,
        /// It is being rolled out.
        Deploying,
        /// It is rolled out, and is the newest.
        Current,
        /// It is the newest, and the job was stopped.
        Stopped,
        /// It was rolled out, and another has followed.
        Superseded,
        /// Another followed before it was rolled out.
        Abandoned,
        /// Its rollout failed.
        Failed,
        /// It waits for the jobs in its `after`.
        Waiting,
    }

    /// A version's canaries beside the old replicas, over the same seconds.
    pub struct CanaryStatus {
        /// How many replicas are to run the new version.
        pub replicas: u32,
        /// The seconds after which it is promoted. Absent if it waits for `promote`.
        pub hold_seconds: Option<u64>,
        /// The seconds that have counted towards that.
        pub held_seconds: u32,
        /// The seconds in which both versions served requests. The figures are of those alone.
        pub compared_seconds: u32,
        /// The canaries' requests.
        pub new: VersionFigures,
        /// The old replicas'.
        pub old: VersionFigures,
    }

    /// One version's requests, from a sample of one window a second.
    pub struct VersionFigures {
        /// The version.
        pub version: u64,
        /// All its requests.
        pub requests: u64,
        /// Those that failed.
        pub failed: u64,
        /// Those that were answered late.
        pub late: u64,
        /// Its replicas' mean tail, as a share of the target. Absent without requests.
        pub tail: Option<f64>,
    }
}
