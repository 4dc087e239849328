//! The cluster's history.

use tailbound_model::{HostName, JobKey, TaskId};

inputs! {
    /// The query of `GET /v1/events`.
    #[derive(Default)]
    pub struct EventQuery {
        /// Return events with a higher sequence. By default, start at the oldest one kept.
        pub after: Option<u64>,
        /// Return only this many of the newest events.
        pub last: Option<usize>,
        /// Only events from this time on.
        pub since: Option<f64>,
        /// Only this job's events. A best-effort job's include the cuts of all such work on its hosts.
        pub job: Option<JobKey>,
        /// Only this host's events.
        pub host: Option<HostName>,
        /// If there is no event yet, wait up to this many seconds for one.
        pub wait: Option<u64>,
        /// The `next` of the previous answer.
        pub page: Option<String>,
        /// The most events to return.
        pub limit: Option<usize>,
    }
}

bodies! {
    /// The answer to `GET /v1/events`.
    pub struct EventList {
        /// In log order.
        pub events: Vec<Event>,
        /// Pass this as `after` to follow the events.
        pub cursor: u64,
        /// Present if more events are there already; pass it as `page`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub next: Option<String>,
    }

    /// One committed change or observation.
    pub struct Event {
        /// Rises by one with each event.
        pub sequence: u64,
        /// The log entry that caused it.
        pub index: u64,
        /// When the leader proposed that entry.
        pub time: f64,
        /// What happened.
        pub kind: String,
        /// The job that it concerns.
        pub job: Option<JobKey>,
        /// The task that it concerns.
        pub task: Option<TaskId>,
        /// The host that it concerns.
        pub host: Option<HostName>,
        /// The cores granted, freed or budgeted.
        pub cpu: Option<f64>,
        /// The bytes granted, freed or budgeted.
        pub memory: Option<u64>,
        /// The evidence, for people.
        pub reason: Option<String>,
        /// The name of the API token whose request caused it; absent if the cluster acted by itself.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub token: Option<String>,
    }
}
