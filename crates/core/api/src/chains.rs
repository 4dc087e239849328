//! What a promise asks of the jobs that it calls, and the likely causes of incidents.

bodies! {
    /// What a promise asks of one job that it calls, directly or through others. Rates are requests a second.
    pub struct CallDemand {
        /// The called job. Another team's is named only if a file of this team calls it.
        pub to: String,
        /// The calls that it gets for each request. Null if they have not been counted.
        pub calls_per_request: Option<f64>,
        /// Those calls at the promised rate.
        pub rate: Option<f64>,
        /// The sum over all of its callers' promises, as far as their calls have been counted.
        pub all_callers_rate: Option<f64>,
        /// The rate in its own promise.
        pub promised_rate: Option<u64>,
        /// The rate beyond which its measurements rule its targets out, with `max_replicas`.
        pub limit: Option<f64>,
        /// How those compare.
        pub verdict: CallVerdict,
        /// All of that, for people.
        pub message: String,
    }

    /// Whether a called job can take what its callers promise.
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum CallVerdict {
        /// Its own promise covers that.
        Fits,
        /// It promises less. Its callers' promises are not proven.
        OverPromise,
        /// Its measurements rule that out. A change that asks more of it is refused.
        RuledOut,
        /// It has no promise, so its limit is not measured.
        NoPromise,
        /// The calls have not been counted.
        NotKnown,
    }

    /// What most likely began an incident, by the cluster's events and the incident's own counts.
    pub struct IncidentCause {
        /// Its kind.
        pub kind: CauseKind,
        /// What happened and when, followed by anything else that may have played a part.
        pub evidence: String,
    }

    /// The kinds of [`IncidentCause`].
    #[derive(Copy, Eq)]
    #[serde(rename_all = "snake_case")]
    pub enum CauseKind {
        /// A new version of the job itself.
        Deploy,
        /// A new version of a job that it waits for, or that job's stop.
        DependencyDeploy,
        /// Traffic above the promised rate.
        Surge,
        /// A host that was lost or turned sick, with a replica of the job or of one that it waits for.
        LostHost,
        /// A best-effort job.
        Batch,
        /// None of those.
        NoneFound,
        /// The events of that time are no longer kept.
        Unknown,
    }
}

impl CauseKind {
    /// In a few words.
    pub fn phrase(self) -> &'static str {
        match self {
            Self::Deploy => "a deploy",
            Self::DependencyDeploy => "a change to a dependency",
            Self::Surge => "a surge",
            Self::LostHost => "a failing host",
            Self::Batch => "batch work",
            Self::NoneFound => "none found",
            Self::Unknown => "unknown",
        }
    }
}
