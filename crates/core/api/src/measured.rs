//! The figures that every screen shows for a job, and what to know about them.

use tailbound_model::JobKey;

use crate::Source;

bodies! {
    /// A job's requests over the last ten seconds, each counted once.
    pub struct Measured {
        /// Those of the ten for which any of its hosts has reported. Its rate is `count` over these.
        pub seconds: u64,
        /// All of them.
        pub count: u64,
        /// Those that did not fail, but took longer than a target: the one that the most missed.
        pub late: u64,
        /// Those that got an error, or were refused, reset or never answered.
        pub failed: u64,
        /// Requests that may have missed unseen: their answers could not be read, or their times
        /// or outcomes are unknown.
        #[serde(default)]
        pub unread: u64,
        /// The bounds on the requests that missed its promise, at its hosts or for its callers.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub misses: Option<crate::Misses>,
        /// What timed them.
        pub source: Source,
        /// The share of the replicas' measurements that has arrived, from 0 to 1.
        pub coverage: f64,
        /// One for each target, or the 99th percentile of a job that has no promise.
        pub tails: Vec<MeasuredTail>,
        /// All of the above, as a sentence.
        pub summary: String,
    }

    /// One quantile of some requests' durations.
    #[derive(Copy)]
    pub struct MeasuredTail {
        /// Such as 0.99.
        pub quantile: f64,
        /// The bound on it, if one was promised.
        pub target_ms: Option<f64>,
        /// Its value.
        pub measured_ms: f64,
    }

    /// Something that Tailbound cannot know about a job's requests, or that bears on its figures.
    pub struct Note {
        /// Whether more requests may be late or failed than are counted, so that it is not `holding`.
        pub doubt: bool,
        /// What was seen.
        pub cause: String,
        /// What its owner can do.
        pub cure: String,
    }

    /// How far one best-effort job is held back, over the hosts that do so.
    pub struct Throttled {
        /// The job.
        pub job: JobKey,
        /// How many hosts hold it back.
        pub hosts: u32,
        /// The cores that it uses on them.
        pub cpu: f64,
        /// The least share of its unthrottled use that any of them allows; 0 if it is frozen there.
        pub allowed: f32,
        /// The services for whose sake, as far as the hosts say.
        pub protects: Vec<JobKey>,
    }
}
