//! The rate that a service can be promised.

use tailbound_model::{JobKey, Origin};

inputs! {
    /// The query of `GET /v1/jobs/NAME/capacity`.
    #[derive(Default)]
    pub struct CapacityQuery {
        /// Count the replicas for this many requests a second, in place of the promised rate.
        pub rate: Option<u64>,
    }
}

bodies! {
    /// The answer to `GET /v1/jobs/NAME/capacity`. Rates are requests a second for the whole service,
    /// with its present replicas and targets. With three replicas or more, they allow for a lost host.
    pub struct Capacity {
        /// The job.
        pub job: JobKey,
        /// Its promise, if it has one.
        pub promise: Option<String>,
        /// The rate in that promise.
        pub promised_rate: Option<u64>,
        /// An estimate. Only `proven_rate` is sure, and a promise above the high end is refused.
        pub rate: RateRange,
        /// The highest rate that the whole service has served within its targets, under traffic or a load test.
        pub proven_rate: Option<f64>,
        /// What sets the high end, as a clause. Null while the range is too wide to tell.
        pub limit: Option<String>,
        /// Its replicas.
        pub replicas: u32,
        /// Those that the rates count on.
        pub serving: u32,
        /// What the rate that was asked about, or else the promised one, needs.
        pub needed: Option<ReplicasNeeded>,
        /// The target that tails are given against: the tightest, in milliseconds.
        pub target_ms: Option<f64>,
        /// What was measured, in rising order of rate.
        pub points: Vec<CapacityPoint>,
        /// The model's tail at evenly spaced rates. Empty until some rate is proven.
        pub curve: Vec<CurvePoint>,
        /// The share by which its requests take more CPU time on a host full of batch work. Null until measured.
        pub slowdown: Option<f64>,
        /// What a higher `max_replicas` would gain beside the batch work that there is, as a clause.
        pub widening: Option<String>,
    }

    /// The least and the most that a rate may be.
    #[derive(Copy, Default)]
    pub struct RateRange {
        /// Null until some rate is proven.
        pub low: Option<f64>,
        /// Null while no limit is known.
        pub high: Option<f64>,
    }

    /// The replicas for a rate.
    #[derive(Copy)]
    pub struct ReplicasNeeded {
        /// The rate.
        pub rate: u64,
        /// Fewer are ruled out.
        pub least: Option<u32>,
        /// This many are estimated to hold. Null until some rate is proven.
        pub enough: Option<u32>,
    }

    /// The service at one measured rate.
    #[derive(Copy)]
    pub struct CapacityPoint {
        /// One replica's rate, times `serving`.
        pub rate: f64,
        /// Its tail. With several targets, its share of the nearest, times `target_ms`.
        pub tail_ms: f64,
        /// The cores that one replica used, if they could be measured.
        pub cpu: Option<f64>,
        /// Whether every target was met.
        pub held: bool,
        /// Where it comes from.
        pub origin: Origin,
    }

    /// The model at one rate.
    #[derive(Copy)]
    pub struct CurvePoint {
        /// The rate.
        pub rate: f64,
        /// The least that the tail may be. Null where the service is sure to be overloaded.
        pub low_ms: Option<f64>,
        /// The most. Null where it may be overloaded.
        pub high_ms: Option<f64>,
    }
}
