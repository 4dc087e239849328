//! What has come of a version, a run or a stop.

inputs! {
    /// The query of `GET /v1/jobs/NAME/outcome`. Give one of `version`, `run`, `stop` and `deferred`, or none for the job's latest work.
    #[derive(Copy, Default)]
    pub struct OutcomeQuery {
        /// The rollout of this version of a service, or the latest runs of this version of a batch job.
        pub version: Option<u64>,
        /// This run of a batch job.
        pub run: Option<u32>,
        /// With `run`, also the runs that overlap with it.
        pub overlapping: Option<bool>,
        /// The end of every task, after the job was stopped.
        pub stop: Option<bool>,
        /// The version that was accepted with this `deferred`.
        pub deferred: Option<u64>,
    }
}

bodies! {
    /// The answer to `GET /v1/jobs/NAME/outcome`. To keep to the same work whatever is submitted later, ask
    /// again with its `version`, `run`, `overlapping`, `stop` and `deferred`.
    pub struct JobOutcome {
        /// How it stands.
        pub state: OutcomeState,
        /// Its progress, or the cause of its end, in a sentence.
        pub message: String,
        /// The version that was judged, unless runs or a stop were.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub version: Option<u64>,
        /// The run that was judged.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub run: Option<u32>,
        /// True if those that overlap with it were too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub overlapping: Option<bool>,
        /// True if a stop was judged.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub stop: Option<bool>,
        /// Stands for `version` while some server is of release 0.6, if that version has not started.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub deferred: Option<u64>,
    }

    /// How a version, a run or a stop stands.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum OutcomeState {
        /// It is not decided yet.
        InProgress,
        /// It succeeded.
        Succeeded,
        /// It failed, or was stopped, skipped or replaced before it could succeed.
        Failed,
        /// The evidence is no longer kept, or is on a lost host.
        Unknown,
    }
}

impl JobOutcome {
    /// The query that asks about the same work again.
    pub fn query(&self) -> OutcomeQuery {
        let Self { version, run, overlapping, stop, deferred, .. } = *self;
        OutcomeQuery { version, run, overlapping, stop, deferred }
    }
}
